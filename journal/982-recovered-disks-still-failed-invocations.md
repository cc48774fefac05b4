# Invocations that had written were failed for disks that had recovered (partly mended)

> Bug, [load](areas/load.md).

## How it showed

Under a mixed load on seven nodes, two of a shard's disks were slowed and then restored. Two invocations had made one write each, and failed as `timed_out` after 8 s, because "the shard was unavailable".
By then that shard had been taking writes in under 0.2 s for about 4 and 6 s, through their own homes' nodes too.

## Cause

A shard [whose commits keep taking seconds](571-a-saturated-shard-took-new-calls.md) counts as starved until none has been slow for 10 s. Invocations that need it stop, and are given up on after 8 s.
So the mark outlasted every invocation that met the slowness.

## Fix

A commit of under 250 ms clears the mark, and a single slow one sets it again. In that run, the quickest of 66 writes to the slowest keys took 0.8 s while the disks were slow.

**Still open:** a slowness that outlasts the 8 s, since an ending takes three commits and the promise of an outcome comes first. And a node goes by its own commands, so one that sends none waits out the 10 s.

## Test

`SlowCommitsTest.aQuickCommitClearsItsGroupAtOnceAndOneMoreSlowOneMarksItAgain` fails without the fix. `SlowShardsTest.oneThatWasBlockedBySlowCommitsIsRunAgainOnceTheyAreQuick` shows that a cleared mark is enough,
and `evenIfThatTakesTenSeconds` is expected to fail. The mixed load has not been run again.

## Cost

A disk that is quick and slow by turns lets new calls in between. Those can be late, like any that meet the start of a slowness.
