# A resumed invocation was charged for its home's election

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 509](509-cold-nodes-end-invocations-late.md), on a fake clock. An invocation that had written was suspended when its home restarted. The home took 18 s to elect a leader, and only then did the holders
of the shard that it writes return. It was failed as `timed_out` within seconds of that return, and not after 19.

## Cause

`Backlog` meant to leave out what is resumed, but remembered that for only one review. At the next it took the invocation for one from before the start, if the home's log had first moved in the last 5 s.
A trigger's successor, whose time has not begun while it waits, was taken likewise.

## Fix

`Backlog` notes until when each suspended invocation waited for its shard's holders, or for its own start, and counts from then. One whose shard's holders started with this node still counts from that start, as its 30 s do.

## Test

`SlowShardsTest.oneThatWaitedForAShardsHoldersUntilJustAfterTheElectionHasItsTimeFromTheirReturn` was seen to fail without the fix. The case after it has the other side, and passes either way.

## Cost

None.

## What was tried against it

A second reader tried staggered restarts and a slow clock, and found journals [841](841-staggered-restarts-charged-an-invocation-for-a-shards-outage.md) and [842](842-a-gateways-slow-clock-failed-new-calls-after-a-restart.md).
