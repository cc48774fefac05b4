# A surge waits behind everybody else

> Decision, [load](areas/load.md).

## The problem

[Beside a surge that could not share its computing](1762-a-surge-on-four-cores.md), ordinary calls were late or refused. Traces showed four causes.

- **The cores had one queue.** A surge's first moments got in before any delay was known, and everybody waited behind them.
- **A surge was not yet a flow.** An object turned hot after 20 opens at each gateway, which was a second of work for the cluster. Only admitted calls counted, so shedding also cooled it.
- **The wait for a thread is the same for all flows,** and a flood's refusals alone kept it above its target. So the curve throttled the bystanders too.
- **A rate cannot be steered by a delay that shows late.** A cheap flood swung with a period of about 2 s, and look-ups took 500 ms at its peaks.

## The lab

Three nodes had one core each, so no optimising compiler, and the client had a fourth. That is an eighth of the reference lab, so 750 and 2,500 calls a second stand for 6,000 and 20,000. Ordinary thumbnails came at 25 a second,
of about 105 that saturate. The host was busy: two runs of one build differ by ten points, and by half in a surge's own throughput.

## What each change gains

The figures are the percentage of ordinary calls on time in a surge's first 5 s. Each is one run.

| | 750 crops a second | 2,500 crops |
|---|---|---|
| Before | 99, 80 | 19 |
| The three changes below | 100 | 100 |
| Without the virtual clock at the cores | 79 | 38 |
| Without counting the sends that name an object, over a quarter of a second | 72 | 51 |
| Without the bystanders' tolerance | 99 | 87 |

| | 2,500 shared calls a second | 2,500 ranges | The shared calls served, of 750 a second |
|---|---|---|---|
| Without a short backlog for floods | 82, 96 | 91 | 627, with a median of 510 ms |
| With one from when the flow sheds | 90 | 100 | 198 |
| **From when it is first held back** | 99 | 98, 94, 99, 99, 89 | 573, with 270 ms |
| The same at 125 ms | 88 | 100 | 745, but 146 of 2,500 where 250 ms gave 422 |

## The options

| Option | Verdict |
|---|---|
| Only a window of calls for each flow, with no delays and no prices | It would delete the most. But it cannot tell a queue from an outage, and calls at a dead shard would shut out their function. Not built |
| Fair queueing at the cores | Near capacity the largest ordinary flow would take all the waiting, which costs goodput. The virtual clock acts only on a flow's queue beyond 100 ms. Not built |
| A virtual clock that follows the queue up and down | Built. A surge's later turns passed its earlier ones, which took up to 5 s. It now falls no faster than time passes |
| A quicker estimate of the cores' speed | Built, with no effect |

## What each older mechanism is worth

| Taken out | Result | Kept |
|---|---|---|
| The cheap surge's three waits, with the gateway's own | Beside 1,200 ranges a second, 97% on time in place of 100%, and fewer ranges. Beside 2,500, 85 to 90% in place of 89 to 99% | Yes |
| The slow start's limit on open calls | With all nodes restarted into 80 calls a second: 31% and 89% on time in the first two windows of 5 s with it, and 34% and 97% with a short backlog in its place. With one restarted at 40 a second: 18 refusals with it, and 5 | No |
| The surcharge of a cold node, and `ResendThrottle`, together | 7% and 85% in those windows. With clients that resend after 50 ms, none was on time in 25 s, where 73% were by then | Yes |
| The bound on the backlog, with all of the slow start | 0% and 10%, against 2% and 59% with the bound alone | As a part of each flow's limiter |
| Four calls of all flows on a cold node that lags far | Not measured. It is now one for each flow, which needs no count across flows | Changed |

`CommitAdmission`, `SpeculationBudget` and the surcharge on dear calls were not taken out. **Admission is no smaller than it was:** it has one limiter for each flow where it had three, and three more rules.

## One heavy call

After one call with 3,000 writes, 99 of its function's next 100 cheap calls were held back, as in [entry 844](844-one-call-with-many-writes-got-cheap-calls-refused.md), whose fix had gone with the dry runs. So it was after one that computed for 9 s.
A price now counts four writes at most, since a larger commit waits for its own turn, and heeds no call beyond 16 times the usual.
