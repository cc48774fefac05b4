# Only a queue is overload

> Decision, [load](areas/load.md).

## The problem

[A burst left a cluster refusing](5400-a-burst-left-the-cluster-refusing.md), and [waiting calls got others refused](5401-calls-that-waited-for-a-slow-shard-got-others-refused.md).
Both took a call's length, or a refusal, for evidence of overload. `RefusalPropertiesTest` now states five properties over seeded clusters of 3 to 600 gateways, with the real controller and forwarder.

| Seeds of 24 that fail, with today's forwarder | The controller of 54b080bd | That of 6b6c51649 | Now |
|---|---|---|---|
| Neither long calls nor refusals are overload | 15 | 15 | 0 |
| A call that waits holds no place | 7 | 7 | 0 |
| A cold, slow or full gateway passes calls on | 7 | 7 | 0 |
| No state outlasts its cause by 2 s | 17 | 17 | 0 |
| A surge's neighbours are untouched | 21 | 16 | 0 |

## The rule

`Congestion` reckons a call's time in queues as the wait for a core, and 130 times the wait for a thread.

- A call keeps its place for 0.35 s and that time. After that it counts only against its own flow, and only if nearly all of that flow's calls are slow.
- A refusal counts towards a flood only while calls queue, or more is offered than the pace.
- Trust is lost only while that time exceeds the horizon, and in proportion. With no queue it returns in half a second, except in a node's slow start.
- A flood's horizon leaves room for the least recent wait, less the least recent time in queues.

The package has as many tuned constants as before, less one. The wait of 10 ms that meant a queue became the factor of 130, and two thresholds are now derived from others.

## Options

| Option | Result |
|---|---|
| Add the least recent wait to the horizon, as the report's patch did | Not built. In a lasting flood the least wait is mostly queue, so by reckoning the horizon would creep up to its cap |
| Learn a call's own length from how its wait follows the calls in flight | Not built. A queue that many gateways share does not follow any one of them, so each would raise the others' estimates |
| A factor of 50 | Crowded nodes took 20 to 25 times their wait for a thread, but [warm ones 130](3420-one-bound-on-unfinished-work.md). With those, and 0.45 of the cores that it saw, the model served 0.15 to 0.55 of its capacity on time |
| Lose trust at the full rate whenever calls queue | The least of 240 gateways got 0.27 to 0.61 of the mean share at 1.5 and 2.2 times the capacity |
| **Lose it in proportion** | 0.79 to 0.90, over four seeds each. It was 0.37 to 0.87 before |
| Equal shares for functions that all want too much | Two got 0.60 and 0.40, as they did before. It was taken out |
| Flows are bystanders only if they fit with no room for chance | 2% of a surge's neighbours were refused in one seed. With that room, those two functions get 0.77 and 0.23 |
| Count a stuck call for as long as even the quickest take | A node of 20 calls a second had 4.7 s of backlog in place of 5.7. It was taken out |

## What it costs, and what is left

- In the model, nodes with 0.45 of the cores that they see served 0.64 to 0.68 of their capacity on time at 1.1 times it, where they had 0.78. At 1.5 to 10 times it, and on quicker nodes, the two are within 0.02.
- **On cores that other programs crowd, the two bugs' tests still refuse much.** At a load average of about 200 on the machine, 37 to 212 of 240 fetching calls a second were served after the burst, and 15% of the calls beside a slow shard were refused.
  Minutes later, on quiet cores, the same build refused none in either. It was not traced. By reading, a wait for a thread that refusing cannot shorten still counts as a queue.
- **Floods on real nodes were not compared.** Two alternating pairs ran on those crowded cores, and each build's runs differed more than the builds did.
- A flood that queues for something other than cores is bounded for each flow, and no longer for all together. Disks, commits and keys have admission of their own.
- **Of 100 seeds, the properties miss in 8 runs of 500.** All have calls that compute for 90 ms or more. In five, 1.5% to 4.3% of a surge's neighbours are late in its first second, in a model whose cores do not let them pass it as `WorkerPool` does.
  In three, one hot object takes two thirds of the cores and its calls wait as well, and a cold gateway or a burst's end has too many refused.
- The tests that [entry 3623](3623-gateways-shared-a-full-cluster-unevenly.md) dropped are back with their old limits, in `AdmissionSharesTest` and `SchedulingDelayLoopTest`. Six fail, before this change too, and are known issues.
