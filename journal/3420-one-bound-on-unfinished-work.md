# One bound on unfinished work

> Decision, [load](areas/load.md).

**The problem.** Above capacity nearly everything was late. Each flow had a token bucket that was steered by forecast delays, and a
flood makes dozens of objects hot, each with a bucket of its own. At a37c69a0, five nodes with real compilers on seven cores of a busy
machine got 20 small calls a second out on time when 11,000 were offered, and 9 thumbnails of 3,000. Their capacities were 1,750 and 300.

**The rule** is in `AdmissionController`: a node has no more unfinished work than has lately ended within a horizon. It replaces the buckets,
the control law, the forecasts of queues with their observers, `NodeCongestion` and `ResendThrottle`. Nothing waits for a verdict any more.

## What each part gains

This is `QueueingModel`, with the real controller on six or twelve nodes of two cores. Each row takes one part out. The first five columns are
results on time over capacity, and the rest are shares on time.

| | 5 ms, 10 times | The same, 3 times, on nodes a third as fast | 100 ms, 1.3 times | 10 times | 3 s, 10 times | 100 ms at 0.9 from idle | Bursts of 100 ms calls | 5 ms beside a surge | 100 ms beside a surge of 5 ms |
|---|---|---|---|---|---|---|---|---|---|
| The rule | 1.02 | 0.93 | 1.01 | 1.00 | 1.01 | 100.0% | 100.0% | 100.0% | 99.8% |
| One horizon of 0.35 s | 1.02 | 1.00 | 1.02 | 1.02 | 1.01 | 100.0% | 94.3% | 100.0% | 100.0% |
| One horizon of 0.7 s | 1.04 | 0.93 | 1.04 | 1.03 | 1.03 | 100.0% | 100.0% | 100.0% | 100.0% |
| No margin for chance | 1.02 | 0.94 | 1.02 | 1.02 | 1.00 | 100.0% | 96.8% | 100.0% | 99.1% |
| No trust in an idle node | 1.02 | 1.02 | 1.00 | 1.01 | 0.98 | 99.0% | 10.9% | 100.0% | 98.9% |
| Trust that is never lost | 1.02 | 0.07 | 1.02 | 1.01 | 1.00 | 100.0% | 100.0% | 100.0% | 99.8% |
| All flows count alike | 1.02 | 0.93 | 1.01 | 1.00 | 1.01 | 100.0% | 100.0% | 70.3% | 97.7% |
| Passed calls count once | 1.02 | 0.93 | 1.01 | 1.00 | 1.01 | 100.0% | 100.0% | 100.0% | 99.3% |
| One memory for all endings | 1.02 | 0.93 | 1.01 | 1.00 | 0.15 | 100.0% | 100.0% | 100.0% | 99.8% |

The model's calls vary little, so it cannot show what the short horizon gains. Real calls' p99 is two to three times their median.

## Wrong guesses

- **That the wait for a thread shows a full node.** Saturated nodes answered in 110 to 430 ms while it was 0.7 to 3.3 ms. So the bound always
  applies, and signs of a queue only decide whether overdue calls still count.
- **That calls could simply be counted.** By reckoning, a thousand small calls a second would earn a flood of transcodes hundreds of places. So calls
  are weighed, but only against each other. Requests that run no function earn nothing, since cheap hits would pass for a quick node.
- **Forgetting a call after 5 s.** Once all calls took longer, no ending was seen, nothing looked slow, and nothing was on time. Such a call now stops
  counting, but its ending is still heard.
- **That a flood of short calls must count long bystanders 16 times,** since it passes them at the cores. It gained half a point, and was removed before it was committed.
- **That any flow which asks for all the cores is a flood.** Three transcodes at once do, and 2% were refused at 0.6 of capacity. It now holds only for hot objects.

- **That slow endings always mean a queue.** With commits of 2 s every call is slow at any load, and the bound fell to its least. Trust is now lost only while the
  node refuses or lags. That, and telling endings to their gateways in `SimulatedNode`, mended most of the simulations that had failed. The table is from before this change and the last two above.

## Real nodes

Five nodes with real compilers shared seven cores of a busy machine. Each figure is one run of 10 or 15 s, and the two versions ran an hour apart, on different
bases. Every reply was checked, and no call failed. a37c69a0's capacity was found to be 1,746, but it later served 2,198 on time, so it is known only roughly.

| Small calls offered a second | On time a second, a37c69a0 | With the bound | p99 of refusals, before and after |
|---|---|---|---|
| 2,200 | 2,198 | **1,725,** on nodes that were still compiling | None, and 114 ms |
| 3,500 | Not run | 2,319 | 44 ms |
| 11,000 | 20 | 1,632 | 10,795 and 56 ms |

After the last, 97% were on time in the first second and all from the second. Before, half were by the fifth. Beside a surge of 6,000 a second on one object,
99.5% of 300 ordinary calls a second were on time, and 96% in its first second. Before, that was 94% and 59%.

Thumbnails were not measured with the bound, because deploying the function timed out after three minutes, for a reason that was not traced. At a37c69a0 they reached 1.01 of capacity at twice it, and 0.03 at ten times.

## What was open

At 834755ca three cases of the fault simulations failed. [Entry 3620](3620-calls-that-only-wait-filled-the-bound.md) has their causes.
