# Where the flood stands, with its onset mended

> Decision, [load](areas/load.md).

**The unchanged outside check passed two runs of three, on three nodes with two cores,** which is all that its one sender can drive. With two senders and six nodes it would have failed. So it does not pass every time.

All figures are of a4e9bbe4b, with real compilers, on a machine whose other cores were busy and whose speed swung by a third. No checked reply or output was wrong. Each is one run, unless more are given.

| On time over capacity | Capacity | At twice | At ten times |
|---|---|---|---|
| The unchanged check | 833 | 1.08 | 0.97 |
| Again | 710 | 1.06 | 0.95 |
| 54b080bd, beside that run | 686 | 1.10 | **0.84** |
| Again | 949 | **0.84** | 0.95 |
| Six nodes on six cores, two senders | 1,976 | 1.00 | **0.83** |

| | To reach | Measured |
|---|---|---|
| Small calls at 1.3 times | 0.9 | 1.23 on the six nodes, whose capacity had risen meanwhile |
| Thumbnails at 1.3, 2 and 10 times 102 a second | 0.9 | 1.31, 1.07, 1.07 |
| Both mixes | 0.9 | **Not measured.** The phones had 0.985 at ten times [before](3903-where-the-flood-stands.md) |
| The p99 of refusals at ten times | 50 ms | Thumbnails 11 ms. Small calls **275 to 640 ms** in the first 10 s, and 46 to **56 ms** in the second |
| Accepted calls that fail in a flood | None | None on the six nodes, where every ending was counted |
| Until 99% are on time | 2 s | 1 s: 91% to 100% in the first second, and then all |
| Ordinary calls beside surges of 6,000 and 20,000, on nodes that have refused before | 99% | 100% in the first second of four runs. The worst of 40 seconds had **98.0%** |
| The same in the first surge of three nodes' lives | 99% | **44% in its first 5 s,** and then 100% |
| A surge that shares work, at 6,000 a second | 99% | **Not measured.** Its commits alone need about 12 cores |
| The surge's own calls at 20,000 over those at 6,000, with nothing shared | 1 | **0.61 and 0.68** on the six nodes. 1.15 on three that were still compiling |
| Visitors refused or late beside a job of AVIFs, and of their renditions | None | None of 30, and none of 30 |
| Those jobs' share of the idle cores | 90% | 97% in the first one's middle, but **80%** with its tail. 97% for the second |
| Slow disks | 99.5%, 99% | Not measured here |
| Calls parked at once | 10,000 | 10,100 of 14,898 sent and 9,790 of 12,135, on three nodes of 3 GiB that peaked at 0.66 of that. **3,260** on nodes of 1 GiB. None failed |
| Goodput over saturated throughput, in the mix of phones | 0.97 | **Not measured.** It was 0.88 |
| Lines that admit, wait, detect and count memory | 5,000 | **7,409** |

## The misses

- **Ten times, on six nodes.** Only 322 successes were late, so this is no longer the onset's lateness. The HTTP loops took 17% of the cores, of which the kernel's part is 29%. Nine refusals at the kernel's 0.015 ms would leave 0.96, and today's leave about 0.85.
  And the pace, which falls when trust ends, grows back by degrees, while calls are cheaper the more of them share a batch: one flood served 1,640, 1,910 and 2,290 a second in spans of 4 s. A decoder for repeated requests, and a pace that ignores the idle time before a flood, were not built.
- **The 0.84 at twice was not traced.** Its calls were on time, and the same nodes served 985 a second at ten times. Thumbnails filled the neighbouring cores meanwhile.
- **A node's first surge.** The code that refuses and passes on had never run. C1 took 0.29 of 3 cores and C2 0.49, about 1,500 calls were passed on in vain, and a success cost 8.6 ms in place of 2.3. The older code was not run so.
  Refusing some calls during a node's warm-up might compile that path in time.
- **Refusals in an onset** wait behind the first admitted calls for a thread, or for a peer, or for [the second look](4200-a-floods-onset.md).
- **A larger surge gets less,** since 14,000 more refusals take half a core at least, so 1 cannot be reached on full cores. That explains under half of the loss on the six nodes, and the rest was not traced.
- **The job's tail.** With 60 photos, almost a core of three was idle for the last 16 s. It was not traced.
- **Parked calls.** Each keeps about 30 KB of heap that cannot be spilled, and a node of 1 GiB peaked at 0.97 of its cap with 1,100. In the three runs 47, 2 and 1 sends got `outcome_unknown`, which was not traced.
- **No limiter was deleted, and none was tried without.** The bound weighs a new function's call as 6 ms, so it lets in 230 that may each take 10 s, write thousands of keys or fill the memory.
  `HeldBackTurns`, `LongRunLimiter` and `CommitAdmission` act on those costs once they show, and the rest guard disks, repair and memory. The bound itself grew by 72 lines, and the count fell only through other work, some of it renames.
