# A full set of deletion notes hid saved objects

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 701](701-a-deleted-object-showed-after-two-revivals.md) admitted it, and a test showed it. A revival lost a bucket's creation, many other buckets were deleted, and the owner made the bucket again. A later revival of
a shard hid its saved objects, and an append would have replaced them. Notes from earlier eras counted too, so after a second revival of the map's group one deletion could be enough.

## Cause

A segment that had no room for a note took all its names for deleted.

## Fix

That guess is gone. A full segment drops one note, of the oldest era. So only a deletion of its own name hides an object.

## Test

`BucketsTest.aLostBucketsObjectsAreHiddenByNoDeletionOfAnother` now has 1,000 deletions before the bucket is made again, and not 100. It was seen to fail without the fix.

## Cost

A deleted object can show once its note has been dropped, as it always did before entry 701. That is the lesser harm, and a known issue. Its test passed only through the guess, and is now expected to fail.
`CatalogEntries` has lost a field.
