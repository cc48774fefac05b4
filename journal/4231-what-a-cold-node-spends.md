# What a cold node spends

> Decision, [load](areas/load.md).

## The trace

Five nodes shared seven cores, and were all restarted into 1,800 small calls a second. These are one node's samples by `perf`, sorted by the tier of the code at each address.

| After its start | Code that profiles itself | C2's code | C2 | C1 | Kernel | The JVM's runtime and stubs |
|---|---|---|---|---|---|---|
| About 35 s | **33%** | 12% | 18% | 9% | 7% | 12% |
| About 55 s | **22%** | 18% | 24% | 1% | 9% | 16% |

So **the profiling costs as much as the compiling.** By then 11,800 methods had been compiled to profile themselves, and 3,500 by C2. With C1 alone, 82% were on time in the second 10 s of load, against 19%.
Thousands of methods run once for each call, so they reach every threshold together, and then wait for one thread in their slowest compiled form.

Before that, a node needs 12 core-seconds to become healthy with short logs, and 18 to 25 after a heavy load. In one start of 22, the compilers had 8.3 and Ratis's threads 6.6, mostly to apply the logs again.

## The options

The machine's speed changed by half within minutes. So two clusters of three nodes ran side by side, on four cores each, into 900 or 1,000 calls a second. **Only the two halves of a row compare,** and each is one run.
The share is that on time from 30 s after the start to the load's end, at 45 to 60 s. *Warm* is a call's CPU without the compilers, two minutes later.

| Option | On time | Warm, ms | Beside | On time | Warm, ms |
|---|---|---|---|---|---|
| **C1 inlines 2 levels of 15 bytes** | **59%** | 2.27 | As it was | 52% | 2.25 |
| The same | 72% | | The default thresholds of C1 | 54% | |
| C1 profiles neither calls, branches nor types | 93% | | As it was | 60% | |
| The same | 81% | **3.46** | As it was | 33% | 2.43 |
| It profiles no calls | 62% | | No casts, inlined calls or arguments | 46% | |
| C2 inlines 3 levels of 50 bytes | 84% | | No profile of branches | 75% | |
| That, with the first option | 39% | **2.59** | The first option | 36% | 2.38 |
| The first option, and no profile of branches | 52% | 2.67 | C1 inlines 1 level of 6 bytes | 54% | 2.51 |
| An AOT cache with profiles | **18%** | | As it was | 76% | |
| That cache without its profiles | 63% | | C2 after 15,000 calls | 64% | |

On five nodes, one after the other, it was 46% and 49% as it was, 44% when profiling waits for an empty queue at C2, 31% with six compiler threads, and 68% with C1 alone.

- **Only the first option is kept,** since it alone is free once warm. It saves 1.3 core-seconds of C1, and a quarter of a call's cost in the first 20 s. The launchers give it to `driftwood node`, since a lab's nodes with C1 alone would pay for good.
  On the JVM engine a node's first six thumbnails took 2.8 s in all, with it and without. One level of 6 bytes may be slightly better, but was not tried on that engine.
- **No profiles** nearly meets the aim, and costs two fifths more for as long as the node lives.
- **The AOT cache with profiles** was healthy 2 s sooner, and then C1 used 18 core-seconds in place of 7. That was not traced. Its training ran for 90 s on a crowded machine.
- **Excluding the costliest compilations** was not run. The dearest took 3% of C2's time, and the code that only loads classes 5%.
- **A window that starts small** is there already. Under 1% of all calls were accepted and then late, in most runs, and the rest of the misses were refused at once.

## The wrong guess

That C1's quicker code could carry the load while methods took turns to be profiled. The JVM's own gate for that is the length of C2's queue, and closing it fully changed nothing. Those methods pass it together, I suppose, whenever the queue is empty for a moment.
