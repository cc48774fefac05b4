# Pace by the wait for a thread

> Decision, [load](areas/load.md). Why did an overloaded cluster answer late? The JDK's scheduler starved timeouts, and much work was never shed.

**Problem.** At twice its capacity, with racks cut and nodes paused, a cluster answered after 30 to 45 s, and object errors
took over 12 s. Admission had three overlapping signals ([27](27-shed-by-the-queue-that-work-meets.md),
[29](29-a-cold-node-on-too-little-cpu.md)), each only on or off, and object requests and look-ups were not shed at all.

The campaign is `./driftwood chaos --seed 31 --minutes 1.5 --storage 4 --racks 3 --cores 1 --memory 1g --rate 600 --faults cut_rack,pause`.

## What to go by

| Signal | Verdict |
|---|---|
| A limit on requests in flight, adapted to their latency | Not built. An election, a dead peer and a stalled disk all look like overload, and 10,000 functions must be able to wait for a disk |
| How long acceptances take (`CommitPace`) | Removed. It has the same fault, and an acceptance now rides on a later commit |
| A probe of this node's run queue, five times a second | Removed. It was a second late, and an idle gateway never saw that the holders were full |
| **How long each message waits for a thread, carried back on its reply** (`Lag`) | Chosen. Only a lack of CPU raises it |

The pace is a fixed, steep curve of that lag (`Pace`), so there is no state to wind up. All clients' work stands in one set of
fair lines (`Turnstile`), and recovery borrows from the same bucket ahead of them. Functions have a second queue, for
workers, whose wait is forecast. So there are two queues and one signal for each, where we had hoped for a single mechanism.

## That was not enough

Each row adds to the last. These ran on a busy host, so they show causes, and cannot rank speeds.

| Step | What was seen |
|---|---|
| Before, five nodes and the clients on five cores | 121 late outcomes, the latest at 63 s; 1,281 late object replies |
| The turnstile | 49 and 194. The clients were starved too, and most of their look-ups timed out |
| A floor of 10 fares a second | On a starved host only 18% of object requests were answered. Starved nodes lag with no queue, so the curve got a flatter tail. Look-ups of outcomes were refused five times in a row, so they now go first |
| The same again | 44 late outcomes. One leader answered queries for 25 s, and in that time started two attempts |

**The cause was the JDK's scheduler.** It has a queue for each thread that wakes virtual threads, and a carrier stays with one
queue until that is empty. On a saturated node the transport's never is. In a test of ten lines, with one busy waker, any other
thread's work waited:

| Scheduler | One core | Two cores |
|---|---|---|
| The JDK's, with 2 or 4 carriers | over 3 s | over 3 s |
| The JDK's, with 8 carriers | over 3 s | 120 to 280 ms |
| One queue, first come first served (`FairScheduler`) | 70 ms | 30 ms |

Timeouts are such work, and so is recovery. That explains why errors came after their deadlines. JDK 25 has no public way to
choose the scheduler, so the node replaces it through `jdk.internal.misc`, and warns if it cannot.

**Strictly first come, first served was wrong too.** A lock wakes one waiter at a time, and each then crossed the whole queue.
After a pause, 5,500 threads stood at two `synchronized` methods, their 6,200 connections filled the heap, and the node spent
60% of its time collecting garbage. Lock hand-overs now go first.

## The budgets were not safe

| What | Found by | Now |
|---|---|---|
| A connection took about 30 KiB of heap, half of it JSON buffers for each thread, and 16,384 were allowed | The collapse above | Buffers are pooled, and `memory` limits connections |
| Every read that waited for a disk held 256 KiB outside any budget | `bench parked`: all three nodes died at about 700 reads | It holds none |
| Buffers off the heap were limited to the heap's size, which is less than their budgets | Reading | Only the budgets limit them |
| Spilling a heap of 200 MiB had it resident twice | `bench parked`: the peak reached the cap | Such heaps take turns, and are not spilled |

The parts that can be on the heap still add up to about 37% of `memory`, against a heap of 25%. `OverloadTest` presses on all
of them at once and the node lives. That is evidence, and no proof.

A later run of that test did exhaust the heap, while it copied an output of 16 MiB. The heap is now 33% of `memory`. That is more
slack and still no bound: the budgets should be made to fit it, and `bench parked`, which peaked at 82% of its cap, run again.

## Ten times the capacity

In the reference lab 139 calls a second succeeded, of a capacity of 150, but only 2% of the capacity was on time. A gateway let
its last quote fade as if the queue drained, while all the other gateways were feeding it. Now a quote fades no faster than
the node's own queue. On four nodes of one core:

| | Standing queue | On time in the worst 10 s | Median wait |
|---|---|---|---|
| Before | 0.8 to 1.2 s | 3.6/s | 1.4 s |
| Quotes do not fade | 0.3 to 0.8 s, after 8 s of up to 6 s | 0 | 1.6 s |
| And a burst may queue for 1.2 s, not 2.5, and overflowing starts the shedding | 0.2 to 0.6 s | 28/s | 0.6 s |

Heavy functions are shed first, so what is accepted is lighter than what is sent, and more of it fits than the capacity says.

In the reference lab, on a second machine and at a capacity of 90 a second, 112 a second were then on time over the whole
flood. The worst 10 s had 70% of the capacity, which **misses** the 80%. 99% of refusals took under 61 ms, and it was normal
again at once. With one disk 20 times slower, all were on time. That is one run, with the quick compiler only.

## Parked continuations

We guessed that functions waiting for memory made the queue for workers look long. They now give up their places, but that
was not why most calls were refused.

| Lab | Parked, of those sent | Why |
|---|---|---|
| Reference | 1,950 of 20,061 | 503s. The benchmark stalled all of a disk's reads, and appending to a log first reads its page. Objects now get a device of their own. A real node whose disk stops reading may likewise stop committing |
| Three nodes, each holding everything | 3,070 of 4,957 | The rest were refused for lag |
| Reference | 955 of 20,061 | 429s. Most of these calls pull, and we take it that pulls from stalled holders made the links look full |
| Three storage and two compute nodes | 3,060 of 3,955 | A link that delivers next to nothing no longer counts as a queue. The compute nodes still refused for 4 to 6 s |
| Reference, with the quick compiler only | 12,000 of 20,061 | 14,183 succeeded, 5,396 were refused, and 482 failed as `timed_out`. None was late |

No node passed 0.83 of its cap in these runs.

## Where it stands

Each campaign had eight cores to itself. The earlier figures are from another machine, and all are single runs.

| Campaign | Accepted with a majority, and succeeded | Longest to an outcome | Object replies over 12 s |
|---|---|---|---|
| Seed 31, before | 11,601 of 11,749 | 45.3 s | 8 |
| With the turnstile and the scheduler | 5,178 of 5,178 | 30.2 s | 0 |
| And closing sooner while lagging | 6,365 of 6,366 | 23.2 s | 1 |
| 650 clients a second, with flipped bits only, before | 18,663 of 18,881 | 22.9 s | 0 |
| With the turnstile and the scheduler | 15,898 of 15,898 | 12.5 s | 14 |
| Later | 15,008 of 15,008 | 10.7 s | 0 |

## The cost

- A refusal of an object request, a look-up or a resend takes 1.25 s. Their clients would only ask again at once.
- An object request has 7 s for the cluster, not 8, so that an error still comes within 10.
- While a node lags, it gives up on an invocation up to 4 s sooner.
- Fewer invocations succeeded in all than before, as the table shows. We have not separated that from the change of machine.
- A function that writes a hundred times meets the lag 600 times. In a flood of those, all timed out. Pricing and refusing by
  writes saves only some.
- A shard whose own thread or log is the bottleneck, on a node with idle cores, raises no lag. Nothing sheds for it.
