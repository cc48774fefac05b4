# An hour of deploying and calling

> Decision, [testing](areas/testing.md). Does a node level off under an hour of deployments and calls? Within 6%. Memory was still rising slowly.

## The problem

Reading the code gives [a list of bounds](../docs/placement.md#memory), but not whether the list is complete. `./driftwood bench soak` keeps a cluster
changing for an hour, and fails if a node's use of anything is more than 10% higher in the last third than in the middle one. That limit was
set before the first run. The functions are replaced all the time, because a node that leaks with each *version* would level off under a fixed set.

## What the short runs found

Three runs of 6 to 8 minutes, from before code was collected, showed steady growth, and the two whose verdicts we read failed. Threads and
descriptors were flat, but every module stayed loaded, at about three mappings and 2 MiB each. Collecting code ended that. Runs so short
would probably fail anyway, since the logs' tails and RocksDB's cache are still filling.

## The hour

Three nodes, each of which had 3 GiB and saw 8 cores, shared **one** virtual machine of 8 cores with the load. So this says nothing about
speed. The lab's restriction of the optimising compiler on crowded hosts was lifted with `--jvm-option`. The range is over the three nodes.

| | First run | Second run |
|---|---|---|
| Module | 45 KB | 12 KB |
| Calls, all checked and right, with none refused | 1,888,492 | 1,889,604 |
| Deployments, of 1,500 that were due | 1,411 | 1,500 |
| Resident MiB in the last third, and its growth | 1,280 to 1,297, +1.0% to +2.3% | 1,351 to 1,384, +3.1% to +5.3% |
| Resident MiB at the peak | 1,378 | 1,421 |
| Threads | 176 to 177, -1.7% to -0.6% | 171 to 175, 0% to +1.2% |
| Descriptors | 332 to 335, -0.3% to +0.9% | 332 to 339, +0.3% to +1.5% |
| Mappings | about 3,100, -3% | about 2,970, -2% |
| Data folder, MiB | 976, +0.4% | 851, -0.7% |
| Verdict | **Failed**: under 95% of the deployments | Passed |

The first run fell behind because each of its modules took clang several seconds, on cores that were already busy, and a node compiles one
at a time. The module now does without printf and JSON, which made the run lighter. No limit was changed. Two more runs with the larger module, on a
slower machine, were further behind and were stopped: one after 4 minutes, and one at 200 calls a second after 32.

## What is not shown

Memory is within the limit, but in the second run it was still rising, by 40 to 70 MiB in twenty minutes. An hour cannot tell whether that ends.
In a short run, about a third of a node's resident memory lay outside what the JVM accounts for. That includes RocksDB's cache, and dozens of the C
library's arenas of about 8 MiB each. Trimming them by hand gave back 65 MiB. `-XX:TrimNativeHeapInterval` is the first thing to try, and it is not set, because
the one run with it differed in too many other ways to show a gain. A run of a day should come before a release.
