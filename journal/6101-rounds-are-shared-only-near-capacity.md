# Rounds of witnesses are shared only near capacity

> Decision, [replication](areas/replication.md).

## The problem

Half of a busy cluster's commit is a wait that [we chose](1861-busy-cores-share-rounds.md): a round of witnesses began half the cores' backlog after the last. The entry waits for that, and the shard's next commands for the entry.
The run on 240 machines shows both sides of the trade.

| Idle cores | 29% | 21% | 15% | 8%, at goodput | 4% |
|---|---|---|---|---|---|
| A typical call waits for a core, ms | 2 | 3 | 5 | 35 | 220 |
| Its commit, ms | 59 | 64 | 79 | 114 | 125 |
| Requests to witnesses | 5.9 | 5.0 | 3.2 | 1.4 | 1.3 |

Such a request costs about 1 ms of a call's 127, by the difference between those steps. So full sharing buys 3% to 4% of the cores for 50 ms.
At goodput each 1% of the cores is worth 45 ms of queue, and that is a good trade. With 15% idle it is worth about 4 ms, and the trade loses. Four machines with 13% idle had a queue of 13 ms, and commits of 52 ms where quiet ones had 28.

## The options

| Option | Result |
|---|---|
| No gap at all | On six nodes that shared six cores, in five turns: commits of 14.4 ms (12.4 to 19.5) against 21.9 (11.2 to 43.2). But by the table it costs 3% of goodput |
| No gap between entries either | 13.7 ms. It is not worth the fifth of the CPU that [small calls save by it](124-batching-follows-the-scheduling-delay.md) |
| A longest gap of 25 ms, or entries cut at common ticks of the wall clock | Only reckoned. Both save 20 to 30 ms for about 1 ms of CPU, which at goodput the queue takes back |
| **The gap is the backlog less 50 ms** | Chosen. It is as before from a backlog of 100 ms, and nothing below 50. The spare still gets batches from 10 ms |

Four nodes shared six cores at 47 calls a second, and the two rules took eight turns of 6 s. In the windows where calls waited under 40 ms for a core, commits took 19.1 and 20.9 ms before, and 10.7, 12.2, 14.3, 14.3, 14.6 and 25.1 after.
In the others they took 29 to 43 before, and 25 and 40 after. The old rule's windows happened to be busier, so the means of 33 and 20 overstate the gain. An earlier series at 50 a second kept the cores full, and showed none: 31 and 34 ms.

## Cost

Between those backlogs a call makes more requests to witnesses: 3.9 against 3.4 here, and up to three more on a large cluster. That is CPU time which was idle.
