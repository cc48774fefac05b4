# After two revivals, a deleted object showed in the next bucket of that name

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 620](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md) left it open, with a test. A revival of the map's group lost a bucket's creation, and the owner made it again, and then deleted its object and the bucket.
A revival of the shard lost that delete, and the next bucket of that name served the object under its own policy.

## Cause

An object whose writer's state the catalog has lost passes to the next bucket of that name. The catalog kept nothing of a deleted bucket, so every later one looked like the next.

## Fix

After a revival of the map's group, a segment notes the era in which each of its buckets was deleted, and a new bucket copies the note for its name. A deletion found the name empty, so another bucket's object from an earlier era is hidden.

A segment keeps 128 notes, and then drops one of the oldest era. A bucket that exists keeps the note that it was made with. These objects are never collected.

Showing no object under another bucket's id would be simpler, but would lose the saved objects of every bucket whose creation was lost.

## Test

In `BucketsTest`, `anObjectThatOutlivedItsBucketsLostCreationIsNotShownOnceItsNextBucketHasBeenDeleted` was expected to fail, and now also lists and appends. `aDeletedObjectStaysHiddenWhileTheCatalogHasRoomToRememberItsBucket` fills the segment with notes, and
`aLostBucketsObjectsAreHiddenByNoDeletionOfAnother` guards against hiding too much. This was not staged on real nodes.

## Cost

Nothing before the first revival, and then up to 2.3 KiB in each segment. `CatalogEntries`, `BucketRecord` and `SegmentRevision` have a new field each. A hidden object's bytes stay until its key is written.

## What is still open

If 128 other buckets of its segment are deleted before the name is used again, which takes about 8,000 in all, the note can be gone, and the object shows.
`aDeletedObjectStaysHiddenWhenTheCatalogHasNoRoomToRememberItsBucket` is expected to fail. A disk of any age may be revived, so no note ever becomes needless, and a catalog of bounded size cannot keep one for every name.
Guessing that such a name was deleted was built, and [hid saved objects](901-a-full-set-of-notes-hid-saved-objects.md). Notes only for buckets that were found to have objects when they were made would be far fewer.
But making a bucket would then need every shard, so that was not built.

## What was tried against it

A second reader found that saved objects were hidden once the notes were full. With exact notes it found none that is hidden, through stale copies of the catalog, several eras, and a bucket that a revival brings back.
The collector does not read the notes. Those were only read.
