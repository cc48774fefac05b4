# A shard on saturated disks took new calls, and ended them late (partly mended)

> Bug, [load](areas/load.md).

## How it showed

With [two slow disks](297-two-slow-disks-keep-invocations-pending.md) under a mixed load, eleven invocations waited up to 37.8 s for their outcomes.

## Cause

1. The shard's commits took about 6 s. An ending needs three, and began after 18 s.
2. Each of its steps was given up on after 6 s, and a write [after 3 s](506-a-slow-commit-was-never-confirmed.md). It was then sent again, behind all that had queued up meanwhile.
3. Reads were still quick, so the shard answered its probes, and new calls kept coming.

## Fix

A shard that needs a slow disk, and whose commits keep taking 3 s, counts as starved. New calls that need it are refused, nothing is retried for it, and accepted calls are given up on after 8 s.
Each step of an ending waits 10 s.

The time of a small sync was no use as a signal: it lay between 0.3 and 1.5 s whether or not the shard needed that disk. So each node goes by its own commands (`SlowCommits`). A stall also makes
commits slow, but what waited through it can still be finished, so it takes a slow commit that began after another had ended.

**Still open:** commits of over 7 s, since none of the three [can go](510-starved-nodes-end-invocations-late.md). Writes of objects are not refused, and the slow disk also
keeps the logs of shards that do not need it. A home that has sent the shard no command of its own does not know that it is slow, and gives up after 18 s.
And when all six disks of a cluster were slowed, some homes lost their leaders and did nothing for about 20 s, and eleven outcomes took up to 44 s. [Entry 821](821-slow-disks-lost-their-leaders.md) traces such idle homes.

## Test

`SlowShardsTest.itEndsInTimeOnDisksThatTakeFiveSecondsForACommit`, which was expected to fail, `andOnThoseThatTakeLongerThanAnAttemptWaits` and
`newWorkIsTurnedAwayFromSlowDisksOnlyOnceTheirCommitsTakeSeconds`. They fail without the fix. `SlowCommitsTest` has the rule, and `SlowDisksTest` that commands feed it. `andOnThoseThatTakeEightSeconds` and
`andAfterAnElectionThatSlowDisksDrewOut` are expected to fail.

The mixed load ran twice with the fix, on four busy cores, and kept every promise, with longest waits of 24.9 and 28.0 s. The first of those schedules is the one that had taken 37.8 s. But it also kept
every promise when it was run once more without the fix, with 19.8 s, so these runs do not prove much.

## Cost

On such a shard, invocations fail as `timed_out` that might have finished, even after writing, and calls that would only read it are refused too. That lasts [until a quick commit](982-recovered-disks-still-failed-invocations.md), or for up to 10 s after the disks have recovered.
In the two runs of one schedule, 54 timed out with the fix and 16 without.

## What was tried against it

A second reader compared the changed tests with the old ones, and found both as strict. `SlowDisksTest` only gained assertions. `SlowShardsTest` keeps its 5 s commits and its limit of 30 s.
A loop that stops at 30 s fails that limit, and a store that honours deadlines is harder to satisfy.

But its fake calls commits slow from the first instant, whereas `SlowCommits` needs two in a row. So these cases show a shard that is already known to be slow.
By calculation, a call that meets the start of the slowness waits for five commits, which is too long from 6 s each. No test shows that.
