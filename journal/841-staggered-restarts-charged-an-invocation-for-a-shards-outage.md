# Staggered restarts charged an invocation for a shard's outage

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 761](761-a-resumed-invocation-was-charged-for-its-homes-election.md), on a fake clock. A home's holders restart and take 18 s to elect a leader. The holders of the shard that an invocation writes return only after 15 s.
It was failed as `timed_out` 7 s after their return, and not 22.

## Cause

`Backlog` left out that wait only for an invocation that was suspended, and nothing is suspended without a leader. Most do not even appear before the log is replayed, when the holders are back.

## Fix

While any home has a backlog, the node's breaker remembers when each shard's holders last looked gone. An old invocation counts from then, for the shards that it is known to write.

## Test

`SlowShardsTest.norWhileTheHoldersOfTheShardThatItWritesHadYetToStart` was seen to fail without the fix.

## Cost

A pass over the shards five times a second, for the first seconds of a replica. Holders that are wrongly suspected give an invocation more time, as those of its home do.

## What was tried against it

A second reader read it, and found that a remembered wait can only give an invocation more time.
