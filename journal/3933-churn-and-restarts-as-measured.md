# Churn and restarts, as measured

> Decision, [load](areas/load.md).

Small calls with routed ids, open loop, with every reply checked. Unless stated, five nodes with real compilers shared seven cores with the sender, at 5920e76a, on a machine with a load average of 30 to 190.
Their capacity was 2,725 a second, and the load 80% of that. Each figure is one run. **The mix of phones and a paused node were not measured.**

| On five nodes | Aim | Measured |
|---|---|---|
| On time, with a crash each minute | 99% | **97.7%** |
| The same every 40 s | 99% | Not measured |
| On time in the 10 s after a kill | 99% | **95.0% and 91.3%,** of one node in five |
| From restarting every node until 99% are on time | 30 s | **113 s** |
| CPU that one restart costs | 20 core-seconds | **About 60,** by the parts below |
| Outcomes later than 30 s, in ten new seeds | None | None. [On 0.4 of a core](3932-accepted-calls-after-a-whole-restart.md) it was close |

## On 23 nodes

A quiet machine of 32 cores ran a37c69a0 and b3ad21af7 in turn, with one core for the sender. **The scenarios were cut short:** 90 s of warming up, probes of 4 s, and one crash in 60 s, with the node back 30 s later.
The nodes were still compiling, so the capacity that was found varies widely, and the gentler runs had well under 80% of the true one. No promise was broken, and no call failed.

| | a37c69a0 | | | b3ad21af7 | | |
|---|---|---|---|---|---|---|
| Calls a second | 4,828 | 3,904 | 6,327 | 4,331 | 6,672 | 6,308 |
| On time through the crash and the return | 99.12% | 99.85% | **97.81%** | 99.96% | 99.04% | 99.67% |
| In the 10 s after the kill | **97.48%** | 99.79% | **88.88%** | 99.77% | **94.22%** | **98.05%** |
| 10 to 20 s after the node's start | **97.26%** | 99.53% | **98.08%** | 100% | 100% | 100% |
| Its core-seconds, some 20 s after that start | 53 | 57 | 61 | 35 | 35 | 36 |
| Every node is restarted: healthy after, s | 28 | 20 | 19 | 19 | 22 | 24 |
| On time from 30 s to about 60 s | **0.5%** | **0.8%** | **0.5%** | **38%** | **31%** | **21%** |
| The longest call, s | 8.2 | 6.7 | 7.7 | 5.2 | 5.3 | 12.2 |

A return now makes nobody late. A kill still does at the higher rates, mostly by refusals in the worse run and by late calls in the other, which was not traced. No node was taken for a slow machine.
After the whole restart the cores were full, and C2 had a fifth of them, as on five nodes.

## A crash, on five nodes

Nearly all that was not on time was refused: for two or three seconds after each kill, for three seconds after one return, and twice with no fault at all, while the sender itself ran late.
One node of five is all the slack that 80% leaves. The first kill also raised the survivors' C2 from 0.2 cores to 1.15 for 10 s, probably because code for a failing peer ran for the first time.

## A restart

| One node | Core-seconds |
|---|---|
| Until it answers HTTP: 8,000 classes | 10, of which 4.3 compile |
| Opening its replicas | 3 |
| Applying its logs again | 2 when idle, and 7 after 20 s of 400 calls a second |
| Its first call | 1.5 |
| C2 until it is warm | 34 |
| C1 from then on | 4 to 6 |

**The limit.** A node of this rig has 42 core-seconds in 30 s, and 80% of its capacity takes 34 of them when warm. Starting and compiling take about 55, so the aim needs 3 cores a node even if nothing else is wasted. The customer's nodes have eight, which was not measured.

Under load C2 gets a fifth of its node, and the calls' cost falls from 55 ms to 3 over 100 s. These runs restarted every node into 2,180 calls a second, one after the other, while the machine grew busier.

| | C2's cores, of 6.7 | Healthy after | On time in each 10 s from then |
|---|---|---|---|
| As it is | 1.4 | 13 s | 5, 23, 35, 53, 62, 53, 56, 71, 79, 96, 100% |
| The compilers at nice -15 | 2.7 | 15 s | 0, 7, 14, 25, 35, 63% |
| Twelve compiler threads | 3.5 | 20 s | 0, 8, 16, 40, 64% |

The guess was that compiling first would end the cold sooner. Neither was better by the time it was stopped, and both were far worse at first.

| Also tried | Result |
|---|---|
| An ahead-of-time cache | HTTP answers after 5 core-seconds in place of 10, and the first call takes 0.4 s in place of 1. That is a tenth of the whole, so [it stays out](1622-an-ahead-of-time-cache-gains-little.md). Those nodes were ready later, probably because they had two runs' logs to apply |
| `driftwood node` reads only its own options | Kept. The other commands were a third of the main thread's samples. The gain was not timed |
| Warming with local work | Not built. It would compile the same methods with the same CPU, and could move only the first call's 1.5 core-seconds |

**What stands in the way** is still [the breadth of the code](3713-what-a-restart-costs.md) that C2 must compile in each new process.

## Ten campaigns

`chaos --storage 4 --compute 0 --rate 10 --minutes 1.5`, with C1 alone, two at a time on seven cores, with the changes of entries 3930 to 3932. No promise of safety or of an answer was broken.

| Seed | The longest wait with a majority, s | Broken |
|---|---|---|
| 73101, 73102, 73105, 73106, 73109 | 7.1, 4.2, 2.9, 1.1, 9.0 | Nothing |
| 73103 | 22.4 | ISOLATED: 57% on time with two slow disks, and 66% while the host's own disk stalled |
| 73104 | 12.8 | ISOLATED: 71% in that same stall, which every node of both clusters logged |
| 73107 | 22.7 | ISOLATED: 68% with two slow disks. PROGRESS: one call failed as `conflict` |
| 73108, 73110 | 20.2, 21.8 | ISOLATED: 73% and 81% with two slow disks |

Among four nodes each needs two of three witnesses, and so one of the two slow disks. With only that fault, 5920e76a had 65% on time and today's code 66%, side by side.
Seed 73110 passed at 5920e76a. On six nodes it had 120 of 120 on time during the faults, but only 49 of 61 between them, which was not traced.

## What was left as it is

- **Outcomes on very slow shards.** Failing a call whose write may have been sent takes one command at the key's shard and then one at home. At 15 s each, or after an election of 27 s, no order of them fits.
  It would take a home that gives up its retries beforehand, so that the first command alone decides.
- **A moving lead.** A group has no leader between the hand-over and the votes.
- **The other detectors.** The mean of peers' lags went into the table of peers, and the breaker keeps no state for a shard. Those for slow disks and starvation judge the node itself, and `FailureDetector` counts minutes of absence at the map's leader. None was deleted.
