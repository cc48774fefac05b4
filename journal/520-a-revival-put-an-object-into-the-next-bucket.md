# A revival put a deleted bucket's object into the next bucket of that name

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 384](384-a-revived-shard-loses-its-fence.md) left it open, and a test with a scripted log showed it. An object and then its bucket were deleted, and the shard was revived from a replica that had missed
that. The object was back. A new bucket of that name listed and served it, under its own policy, and an append there began with its bytes.

## Cause

A version did not say which bucket it had been written to. Only the order of a shard's log kept two buckets of one name apart, and a revival cuts that log short.

## Fix

Each version has its bucket's id. One from an earlier era than its shard counts only if that is the id of the bucket which has the name now (`Orphans`). A write brings that id with it, and a reader looks it up in the catalog.
Each holder goes once through a revived shard, and deletes such objects by their versions (`OrphanCollector`), since no client could find them any more.

Two simpler ways would not do. A new bucket cannot clear its name, because the revival may come later. And a deletion that waited for every replica would fail whenever one node is down.

## Test

In `BucketsTest`: `anObjectWhoseDeleteARevivalHasLostIsShownByNeitherItsDeletedBucketNorTheNext` and `writesToANewBucketFindNoObjectThatALaterRevivalBringsBackFromTheOldOne` were seen to fail without the check.
`objectsThatARevivalBringsBackIntoADeletedBucketAreCollectedAndNoOthers` and `aNodeThatHasSeenOnlyTheOldBucketHidesNoObjectOfTheNewOneAfterARevival` guard against hiding or deleting too much. 
On three real nodes, 24 objects in two live buckets were all read a minute after a revival. A lost delete was not staged there.

## Cost

Nine bytes in each write and each version. An object from before its shard's last revival is read only under a lease on the catalog, and a listing that meets one asks that shard twice.
A holder reads the current versions of a revived shard once after each start. `Write`, `Version`, `Located`, `Scan` and `Scanned` have a new field each.

## What was tried against it

A second reader had a revival lose a bucket's creation, and this fix then hid and deleted its saved objects. [Entry 620](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md) narrows the rule.
By reading, every write to a bucket gets its id from its pass in `Commit`, and the collector's delete names the version and keeps to its shard's range.
