# A refusal on the event loop

> Decision, [load](areas/load.md).

**The problem.** With the bound alone, four nodes on five cores served about 2,000 small calls a second, and 1,100 to 1,225 on time when 12,000 were offered.
A profile gave 0.14 ms for a refusal, where a call cost 2.2 ms. To keep 0.9 of capacity at ten times the load, a refusal may cost 0.025 ms. The kernel's read and write take 0.02 ms on loopback.

| Part of a refusal | Before, in ms | After |
|---|---|---|
| Reading and decoding HTTP | 0.026 | 0.021 |
| Waking a thread, routing, authenticating, parsing the JSON twice and building the request | 0.07 | None |
| Naming the flow, and the bound | 0.02 | 0.011 |
| Building and writing the reply | 0.026 | 0.033 |

| Option | Verdict |
|---|---|
| Trim the path on the connection's thread | About 0.10 ms by the profile, and refusals would still queue for threads with admitted calls. Not built |
| Stop reading sockets | That holds refusals |
| Refuse by the function's name alone | The arguments name the hot object, so its bystanders would be refused too |
| **Repeat a refusal on the event loop** | Chosen. The first goes the whole way, and leaves a judge for requests with the same target and credentials |

Each row is one run of 10 to 12 s with real compilers, and every reply was checked. Other programs shared the cores in the first column's runs, so it overstates the gain.

| Offered a second | On time before | After | p99 of refusals, before and after |
|---|---|---|---|
| 2,600 | | 2,311 | 44 ms |
| 3,000 | 836 and 1,970 | | 88 and 58 ms |
| 4,000 | | 2,530 | 26 ms |
| 12,000 | 208, 1,150, 1,225 and 1,096 | 2,376 | 136 to 721 ms, and 26 ms |
| 16,000 | | 2,043, and 1,825 under the profiler | 30 ms |
| 24,000 | | **1,076** | 228 ms |

The capacity afterwards was 2,484. No call failed. In the first second after a flood 92% to 100% were on time, and all from the second.
Beside 6,000 and 16,000 calls a second for one object, all of 300 ordinary ones were on time in every second, and the surge got 2,170 and 2,288.

**What failed.** At 24,000 the first seconds had 372 and 76 on time. The judge was then kept by each connection, so every new connection's first request went the whole way, and slow replies made the client open more.
It is now kept by the server, and the reply's body is ready-made. The figures above are from before both. The sender was 189 ms late in that run, too.

With both, the same nodes ran once more while a test suite shared their cores, so that their capacity was between 1,800 and 2,200 small calls, and about 150 thumbnails. No call failed, and no reply was wrong.

| Offered a second | On time | p99 of refusals | On time in the first second after it |
|---|---|---|---|
| 3,000 small calls | 1,954 | 65 ms | 98.8% |
| 4,600 | 1,676 | 53 ms | 98.4% |
| 16,000 | 1,400 | 65 ms | 93.2% |
| 23,000, by a sender that was 0.7 s late | **726,** of 1,441 that succeeded | 690 ms | 38.5% |
| 200 thumbnails | 162 | 10 ms | 100% |
| 320 | 180 | 8 ms | 100% |
| 1,600 | 168 | 7 ms | 88.5% |

All were on time from the second second after each. Beside surges of 6,000 and 20,000, 100.0% and 99.8% of the ordinary calls were on time, and the surges got 2,282 and 1,670. Deploying `thumbnail` did not time out again.

**A trap.** A full node has room for one call whenever one ends, and all that arrive before a thread has taken that place would pass the judge. So those that have passed count against it for 30 ms.

**What stands in the way.** The kernel's 0.02 ms, so about 0.85 at ten times is the most for the smallest calls. For a thumbnail it is nothing.
A request with a signature of its own, or whose body comes in a later read than its head, still goes the whole way.
