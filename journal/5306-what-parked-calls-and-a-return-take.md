# What parked calls and a returning node take

> Decision, [load](areas/load.md).

**The question.** [Parked calls are bounded by a count](3902-parked-calls-outgrew-a-nodes-memory.md) that was a guess, and [bounded logs](5300-a-returning-node-ran-out-of-memory.md) might slow a node's return.
Each load below ran once, with three nodes on three or four cores of a busy machine.

| Load | `memory` | Result |
|---|---|---|
| `bench parked`, 10,000 calls, under the kernel's limit | 1 GiB | 2,670 were parked, and none failed. The peak was 0.86 of the limit |
| 1,500 clients that put 100 KB, and then 200 that put 4 MiB | 512 MiB | 435 MiB at most |
| A node away for 30 s, at 80% of 326 puts of 2 KB a second | 1 GiB | It had caught up 19 s after its start, under that load |
| [Several floods at once](5305-allocators-took-a-small-node-past-its-memory.md), with heaps of 100 MiB, on nodes that saw 32 cores | 1 GiB | 1,006 MiB at most |

A node with 904 parked calls had 79 MiB of live heap, and 41 MiB once they had ended. So a parked call takes about 43 KB of heap, most of it in its threads' stacks.
Its arguments and unsaved files are charged already. The thousand that a node of 1 GiB takes therefore hold about an eighth of its heap, and the collector is left a fifth.

**The choice.** The count stays. Drawing those bytes from the functions' budget, where heap counts four times, would take over half of it, and a call with 200 MiB could then not run on healthy disks while others were parked.
That was not built. So a node whose other budgets are all full at the same moment has little room left for its collector.

**Not run.** Ten million objects, a rack that returns at once, and the time to catch up before the logs were bounded.
