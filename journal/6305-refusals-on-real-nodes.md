# Refusals on real nodes

> Decision, [load](areas/load.md).

Three nodes with real compilers shared four cores of a busy machine, and one more core sent small calls. Every reply was checked and about 2,000 outputs of each run were read back. No promise was broken.

| One run each | Before these changes | At 646d06433 | To reach |
|---|---|---|---|
| Capacity, in calls a second, in steps of 8% | 1,545 | 1,363 | |
| On time over capacity, at twice and ten times it | 1.17, 0.99 | 1.46, 1.11 | 0.9 |
| On time at 80%, while a node is killed each minute | 93.4% | 93.1% | 99% |
| On time at 80%, from 30 to 90 s after a restart of all | 35% | 48% | 99% |

The two runs were 45 minutes apart, and the second had the lower load, so they show no gain or loss. A flood serves more than the capacity because commits batch better.

**Churn misses for lack of cores.** The nodes use 3.7 of the 4 at that load. A node that returns compiles on 0.6 to 0.8 of a core for a minute, and is not warm before the next kill. Each kill also delays a third of the shards by an election.

**So does the restart.** All four cores are busy throughout. A call costs 12 to 15 ms at first and 5.7 ms after 80 s, where a warm one costs 3.

At 8814b26f9, a viral object got 6,000 calls a second:

| Ordinary calls a second | On time in the first second | The second | After that |
|---|---|---|---|
| 300, in the nodes' first flood | 49% | 72% | 100% |
| 300 | 100% | 100% | 100% |
| 600 | 94% | 97% | 100% |

From 2 to 6 s after a flood, 100% of a load of 80% were on time after twice the capacity, and 89.5% after ten times. The cause of that miss was not traced. With thumbnails, all were on time after each of three floods.
