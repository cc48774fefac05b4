# One limiter for each flow

> Decision, [load](areas/load.md). Can one rule replace the turnstile, the shedding rules and the retry budget? Yes: each flow has a token bucket whose rate follows the delay that the flow meets.

## The problem

Admission had two queues with a burst-then-shed rule each ([27](27-shed-by-the-queue-that-work-meets.md), [52](52-pace-by-the-wait-for-a-thread.md)), a
separate budget for retries, and a table of flows inside a counter of heat. Any burst could queue for 1.2 s in front of everybody, so the first
seconds of a surge made bystanders late. And nothing shed for a shard whose log was full: 1,500 identical thumbnails a second, on a cluster
that could do 1,280, left 277 failed and 2,535 without an answer.

## The options

Only the last was built. The old design ran beside it, from ccb55c6.

| Design | Why not, or why |
|---|---|
| A window of calls in flight, adapted to latency, as in Netflix's limits and Breakwater | Calls that wait for a dead shard or a stalled disk fill the window, and 10,000 must be able to |
| One bucket for the node, shared by a fair queue, as in CockroachDB | A hot object's three holders are the bottleneck of one flow only. Among 600 gateways that flow is the *light* one, so the queue would throttle the others |
| One level of priority for the node, as in DAGOR | The same, and we have no ranking of customers to shed by |
| **A bucket for each flow, whose rate is a fixed curve of the delay that the flow meets** | Flows that meet the same queue get the same rate, so it is fair with no fair queue. Retries and background work are flows with other weights |

From DAGOR we took queueing delay as the signal, and from CoDel the difference between a burst and a standing queue. [The design](../docs/load.md) is on one page.

## What we got wrong

The first version was the curve, the bucket and one mean of delays. Each row is something that a run then showed. The runs are single ones on
six nodes of one core, where two runs of the same build differ by 20%, so they show causes and do not rank settings.

| What was seen | Why | What changed |
|---|---|---|
| A flood's median wait was 899 ms, against the old 395 | One dear call waited a whole second for its flow's small share | A flow that sheds refuses whoever would not get in within 100 ms |
| In the simulator, queues grew with the number of flows | Each had the whole curve | The flows that shed divide it. Counting those that merely *wait* halved a bystander's share, and shed it |
| The full log still collapsed | No queue that we measured was long | The harmonic mean of commit times is a signal. The same surge then had no failure |
| With a shorter memory of 30 ms, waits stood at 2 s | Short turns that did not wait wiped out the long turn that did | The two are averaged apart |
| 743 functions waited to start on one gateway, unshed | They then read on idle nodes, and the mean over hops was small | The gateway's own queue is kept apart too |
| Only 6 to 22% of bystanders were on time beside shared calls | Cheap calls never wait for a long turn, so only their victims saw a delay | A cheap surge goes by three times its gateway's wait for a long turn |
| After a flood's first overshoot, cores stood idle for a second | A delay was believed for 2 s, which a hundred gateways at one queue need | It is believed for as long as observations have been apart |
| A flood yielded 73 to 75 results a second | Equal CPU for four functions is mostly dear calls | Dear calls pay more while several flows shed: 87 to 89 on the same two machines |

Reacting to the last sample as well as the mean did nothing for a flood's onset that we could see, and a cube in place of the fourth power was worse in
the one pair of runs. Neither is in the history, since both were switches of an uncommitted build. A target of 125 or 150 ms helped the onset a little.
At 200 ms a killed node cost 13 refusals in one run of three, and at 300 ms none in two, so it is 250.

## Where it stands

These are from six storage nodes of one core and 2 GiB in three racks, on machines of eight cores, one run on each of three. **The reference lab has
not been run,** and the last limit on a flow's backlog ([entry 130](130-a-bound-on-the-backlog.md)) came after them.

| | ccb55c6 | Now | Aim |
|---|---|---|---|
| On time under ten times the capacity, over that capacity: all 60 s | 95%, 89%, 94% | 104%, 107%, 98% | 90% |
| The same in the worst 10 s, which are the first | 65%, 41%, 66% | **79%, 71%, 74%** | 90% |
| Ordinary calls on time beside 1,500 identical calls a second | 82%, in one run | 100%, 100%, 100% | 99% |
| Beside 1,500 ranges a second | 75% | 99.5%, 100%, 100% | 99% |
| Beside crops of one photo | 90%, but that photo was also a tenth of the ordinary traffic | 100%, 100%, 100% | 99% |
| Those ranges themselves, alone; beside the ordinary calls | 97%; 77% | **93%, 100%, 88%; 61%, 56%, 65%** | |
| Within 1 s in every 10 s, when a node is killed and the survivors are at 85% of goodput | not run | 100% in four runs | 99% |
| Goodput, in pairs on one machine each | 84, 88 and 88 a second | 86, 91 and 96 | No less |

The first two pairs of the last row are from a build a few commits earlier. The capacity was given as 97 a second, and no accepted call failed in any of the new runs.
One later run, with the limit on the backlog, had 83% in a flood's worst 10 s, and **96%** of ordinary calls on time beside ranges, of which 29% were served.
The rows also gain from [shared computing](103-calls-share-until-they-look.md), which was not timed apart.

```sh
LAB="--storage 6 --compute 0 --racks 3 --cores 1 --memory 2g --objects 100 --seed 501 --warm-up 60 --probes 3 --probe 6"
./driftwood bench overload --rows flood --measure 30 --capacity 97 $LAB
./driftwood bench viral --rows identical,ranges,crops,beside --rate 1500 --measure 5 --capacity 97 $LAB
./driftwood bench overload --rows kill --measure 20 --capacity 85 ${LAB/racks 3/racks 6}
./driftwood bench media --rows outside,goodput --measure 20 $LAB
```

A flood's first quarter of a second still admits about a second's work, because six times the capacity arrives before the first delays are back. That makes
about a second's results late, and is the whole of the miss.

In the simulator (`AdmissionSimulationTest`) a flood of 1.1 to 50 times the capacity settles within a second, and its queues then stay within
240 ± 10 ms. A hundred gateways on three holders overshoot to 1.6 s, and then wander between 0.4 and 0.8 s, since each sends only one or two calls a second.
In the simulator of the invocation protocol, about one long outage in 1,100 has a bystander refused behind a queue of 0.8 s (seed 9101139), which the old rule let through.

## What each remaining mechanism is worth

| Taken out | Result | Kept |
|---|---|---|
| `Door` | `chaos --faults starve_mildly --traffic hot_key --storage 7 --racks 4 --compute 0 --minutes 2 --seed 1191` broke ISOLATED (95.6% on time in one fault). With it, no promise broke | Yes |
| `CoreShare` | The same campaign broke ISOLATED (98.1%). In a flood it made no difference to the results, and shortened the median wait from 543 to 414 ms | Yes |
| The line for resends, the fair queue, `RetryBudget`, the flows in `Demand` | Replaced | No |

These too are single runs, and the last minutes of the one with nothing taken out shared its machine with a benchmark. Other entries weigh
[the disk's mechanisms](99-a-disk-books-its-reads.md), and the coalescing of requests. `Ambition`, `ElectionTimeout`, `Patience`, `Throttle`, `FairScheduler` and
`SpareCarriers` were not taken out.

## The cost

**It is not smaller.** We aimed at half the lines and a third of the constants. Admission had 582 lines and 26 constants, and about 100 lines more
in `Demand`. It now has 731 and 28. The first version was far shorter, and every row of the table above added to it. It has one rule where there were three, and no
more than that can be claimed.

Beside other traffic, a cheap surge now gets much less than the cores could give it, because it yields early and each refusal costs a third of what serving would.
