# A revival took a neighbour for a child, and stranded half a shard

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the last fixes had a holder miss a split, lost the other two, and ran `revive`. With 20 shards it failed every time, and the upper half's keys got 503. With 24 it worked.

## Cause

A shard that has never split infers a missed split from the map's numbers. With 8, 16, 20 and many other counts, a run of founding shards fits the same rule. That false split was committed, and the true one refused for good.

## Fix

Such a shard's range cannot reach the next founding shard.

## Test

`MissedSplitTest` tries every shard of clusters with up to 100, and failed without the fix.

## Cost

None.
