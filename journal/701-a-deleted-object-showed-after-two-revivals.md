# 701. After two revivals, a deleted object showed in the next bucket of that name

## How it showed

[Entry 620](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md) left it open, with a test. A revival of the map's group lost a bucket's creation, and the owner made it again, and then deleted its object and the bucket.
A revival of the shard lost that delete, and the next bucket of that name served the object under its own policy.

## Cause

An object whose writer's state the catalog has lost passes to the next bucket of that name. The catalog kept nothing of a deleted bucket, so every later one looked like the next.

## Fix

After a revival of the map's group, a segment notes the era in which each of its buckets was deleted, and a new bucket copies the note for its name. A deletion found the name empty, so another bucket's object from an earlier era is hidden.

A segment keeps 128 notes, and then takes all its names for deleted in that era. That errs towards hiding, so these objects are never collected. A bucket that exists keeps the note that it was made with.

Showing no object under another bucket's id would be simpler, but would lose the saved objects of every bucket whose creation was lost.

## Test

In `BucketsTest`, `anObjectThatOutlivedItsBucketsLostCreationIsNotShownOnceItsNextBucketHasBeenDeleted` was expected to fail, and now also lists and appends. `aDeletedObjectStaysHiddenWhenTheCatalogHasNoRoomToRememberItsBucket` drops the note, and
`aLostBucketsObjectsAreHiddenByNoDeletionOfAnotherOnceItHasBeenMadeAgain` guards against hiding too much. This was not staged on real nodes.

## Cost

Nothing before the first revival, and then up to 2.3 KiB in each segment. `CatalogEntries` has two new fields, and `BucketRecord` and `SegmentRevision` one each. A hidden object's bytes stay until its key is written.

If a lost bucket is made again only after 129 others of its segment have been deleted, which takes about 8,000 in all, a revival of a shard hides its old objects there.
