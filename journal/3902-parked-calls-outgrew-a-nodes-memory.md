# Parked calls outgrew a node's memory

> Bug, [load](areas/load.md).

**The problem.** A node parked 500 calls for each core, whatever its memory. Their heaps are spilled, but their threads, records and messages are not.
`bench parked` ran on three nodes of 1 GiB that each saw eight cores, and the kernel killed all three for lack of memory.

| Limit | Calls sent | Parked at once | Peak memory, of the cap | Ending |
|---|---|---|---|---|
| By cores, on one real core each | 4,833 | 4,320 | 0.98 | None failed or was unsettled |
| By cores, on two | 11,702 | 11,100 | Over | **Every node died,** and 9,036 calls had no reply |
| **And about 1,000 for each GiB,** on two | 12,012 | 3,100 | 0.91 | None failed or was unsettled |

Each ran once. So 10,000 parked calls take 10 GiB and 20 cores, and that was not run. Charging a parked call's real bytes to a budget would be exact, but those were not profiled.

**[The 150 calls with no known ending](3624-parked-calls-with-no-known-ending.md)** did not recur on nodes with one core each, so their cause is still unknown. The report now counts unsettled calls by their last reply.
