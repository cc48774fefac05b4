# A slow disk was taken for well, and given syncs that nobody needed

> Decision, [load](areas/load.md).

## The problem

[Four of ten campaigns](3933-churn-and-restarts-as-measured.md#ten-campaigns) broke ISOLATED with two slow disks, and [on 24 machines](4023-where-scale-stands.md) a crash beside them left 68% on time.
A preloaded library logged each write and sync of every node, and the calls that the checker found late were laid beside that log. All clusters shared five cores with their clients.

| What the trace showed | The rule that changed |
|---|---|
| At 256 KiB a second, a disk that is spared has syncs of 10 ms. So it passed for well after 10 s, and was given a lead and a flush of 700 KB, which took 3 s. Meanwhile calls with their homes there held keys of quick shards. 12 of 13 late bystanders came within about 7 s of that flush | **A disk that has been slow is tried with 32 KiB and then 128** whenever it is about to pass for well |
| Where a disk's operations are capped, any sync takes 2 s, so its appends had the least credit. A follower was 1.3 MB behind when the third holder crashed, and was sent that in pieces for all of 28 s. Three outcomes took over 30 s | **A backlog that the group waits for** is sent in appends of 512 KiB, doubled while calls end in time and quartered when not |
| A witness that took over 0.8 s counted as not answering, and so was called more often. Records of witnesses were 40% of a slow disk's syncs among six nodes, and 55% among ten | **A slow witness rests for 10 s** while the quick ones are a write quorum |

## Disks of 256 KiB a second

`chaos --compute 0 --rate 10 --minutes 1.5 --faults two_slow_disks`, with C1 alone. Each row is one run, and the victims differ between runs.

| Nodes, seed | Build | Bystanders on time | Accepted calls that failed | Longest outcome | ISOLATED |
|---|---|---|---|---|---|
| 6, 73110 | 54b080bd | 442 of 455 | 0 of 622 | 18.0 s | **Broken** |
| 6, 73110 | The trial alone, of 128 KiB at once | 458 of 458 | **17 of 603** | 22.4 s | Kept |
| 6, 73112 | All | **343 of 348** | 2 of 529 | 20.4 s | Kept |
| 6, 73113, 1.3 minutes | All | **400 of 411** | 6 of 549 | 23.9 s | **Broken** |
| 4, 73110 | 54b080bd | 159 of 182 | 0 of 532 | 18.7 s | **Broken** |
| 4, 73110 | All | **259 of 361** | 7 of 737 | 22.0 s | **Broken** |

**The trial's cost.** A slow shard now stays marked, so a call that would hold a quick key beside it is [stopped](2040-two-slow-disks.md#cost) for all of the fault. If it was accepted first, it times out.
So calls now run before their acceptance while any shard waits for a slow disk. That was not measured by itself, and a resend is still accepted first. A trial also takes up to a quarter of an otherwise idle slow disk.

## Disks of few operations, and a crash

The same fault, changed for these runs to cap write operations, and to kill a third node for 28 s after 25 s. The traffic was `routed`.

| Nodes, operations a second | Build | A small sync before the crash, and during it | Witnesses' syncs on one disk in 20 s | Longest outcome | Bystanders on time |
|---|---|---|---|---|---|
| 6, 10 | The trial | 2.6 to 2.8 s, 2.6 to 4.0 s | 34 | **38.7 s** | 462 of 462 |
| 6, 10 | With large backlogs | 2.7 s, 2.6 to 3.6 s | 34 | **36.5 s** | 151 of 151 |
| 10, 15 | None of the three rules | 3.5 to 4.2 s, 3.6 to 3.7 s | 46 | 29.0 s | 264 of 265 |
| 10, 15 | All | 1.9 to 2.3 s, 1.7 to 2.5 s | 24 | 26.2 s | 286 of 286 |

**Large backlogs showed no gain on real nodes.** Those syncs outlasted a call's 3 s, where the rule falls back to the least credit. The traced case, with syncs of 2 s, was not run again.
In `SlowDisksTest` a backlog of 24 entries took 24 appends of a second without the rule, and takes several entries an append with it.
In `WitnessProtocolTest` a slow witness is told 5 to 7 rounds a minute, and 16 without its rest. What it knows may be 10 s old, where it was 4.

## The misses

| Aim | Measured | Trace |
|---|---|---|
| 99% on time with two slow disks | 97.3% and 98.6% on six nodes | 15 of the 16 late calls came with **a flush of 520 KB to a disk that had not been found slow yet,** 11 and 14 s into the fault. That is 2 s of such a disk, and RocksDB syncs it at once. The next step is to try the disk before each flush, or to write flushes in synced steps |
| The same among four nodes | 72%, and 87% before. Earlier runs had 65% to 81% | Each quick node needs a slow witness, whose sync waits 0.2 s in the median behind the logs of the half of the shards that need that disk. Two quick nodes are [an island of two](158-what-cannot-be-told-apart.md), which the checker excuses only if the others are down. Whether the trials made it worse was not measured |
| 99.5% with one slow disk | Not measured | |
| A rack's cut on 24 machines | Not measured again | 16 of its 23 misses were refusals |
| Every outcome in 30 s | Missed with syncs of 2.6 s and more, beside a crash | Those runs were not traced call by call. [The limit](2040-two-slow-disks.md#the-slowest-disk) is 1.5 s a sync |

**No known issue was mended.** Three of their tests need two commands of 15 s, or two after an election of 20 or 27 s, which no order fits. [A moving lead](511-calls-wait-while-a-lead-moves.md) has a gap that cannot be closed. The others were not tried.

## Rejected by argument

- **A slow witness that confirms from memory** would mend four nodes. But it adds a history in which a saved write is lost.
- **Resting a slow follower,** as a starved one is, would relieve the disk. But its backlog is what a crash then waits for.

## A pause, and the detectors

`LeaderlessReplicas` counted a pause of its own node as time without a leader, so a node that woke could report an outage of a minute. A round now counts for half a second at most, and `LeaderlessReplicasTest` fails without that.

**No detector was deleted.** Those for disks, starvation and lag judge the node itself, and fill the table of peers. `FailureDetector` and its two trackers count minutes, and only while the map has its majority. Three follow attempts, and not peers.
`LeaderSearch` could go if each report named the groups that its node leads.

## What was kept

Only the witness's rest and the fix for a pause. The trial (91d0909f0, 4fd47ade0), the early run that it called for (2ba787c19) and the large backlogs (38c4bc0de) were reverted before the release.
With them accepted calls failed where none had, ISOLATED still broke in two runs of four, and the backlogs gained nothing on real nodes. The rest was measured only together with them, though its count of syncs is its own.
