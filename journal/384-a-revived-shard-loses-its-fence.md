# A revived shard can take a write to a deleted bucket

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 320](320-a-revival-let-a-write-into-a-deleted-bucket.md), and then shown in a test with a scripted log. It was not tried on real nodes.

## Cause

A deletion's fence is an entry in each shard's log, and a revival can lose it like any other. A write that was admitted before the deletion then passes.

## Fix

A shard records the last era in which it had all of its fences. In a later one it applies no write to a bucket, and tells the writer its era. The writer then reads the catalog, and gives the shard
the revision of every segment as its fence. A deletion's mark is published before its fence is set, so those are at least as high as whatever was lost. The command names the era, so one that is held up
past another revival does not count.

## Test

In `BucketsTest`: `aShardThatIsRevivedFromBeforeADeletionStillRefusesALateWrite`, `aRevivedShardAppliesNoWriteThatWasPreparedBeforeADeletion` and `fencesThatWereReadBeforeASecondRevivalDoNotCountAfterIt`.
Each was seen to fail on the old code. The scripted log's revival now moves the shard to its next era, as a real one does.

## Cost

The first write to a bucket at a revived shard takes two more entries, and needs the catalog. There is a new command, `restore_fences`, and a new field in a shard's state and in its replies.

A revival can still lose the delete of an object, as it can any write. [Entry 520](520-a-revival-put-an-object-into-the-next-bucket.md) keeps it out of the next bucket of that name.

## What was tried against it

A second reader checked that the half of a split inherits its parent's era, and that a repeated write is recalled before it is refused. Both hold. The lost delete above did show in the next bucket.
