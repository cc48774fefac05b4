# A revival destroyed the objects of a bucket whose creation was lost

> Bug, [replication](areas/replication.md).

## How it showed

By reading [entry 520](520-a-revival-put-an-object-into-the-next-bucket.md), and then in tests with a scripted log. A write to a new bucket was confirmed, and a revival of the map's group lost the bucket's creation.
If the object's shard was revived too, the collector deleted the object, although the survivor had it. If it was not, the owner could make the bucket again and read the object, until any later revival of that shard hid it.

## Cause

A bucket was taken for deleted whenever the catalog did not have its id. But the catalog can go backwards too.

## Fix

A version now records the revision of the catalog's segment in which its writer found the bucket. A segment records, for each earlier era, the last revision that it was built on.
An object is an orphan only if a state that was built on its writer's lacks the bucket, which only a deletion can bring about. That holds for a copy of any age, so the collector no longer asks the primary.

## Test

In `BucketsTest`, `theObjectsOfABucketWhoseCreationARevivalHasLostAreNotCollected` and `aBucketThatIsMadeAgainAfterARevivalLostItsCreationKeepsItsObjectsThroughTheNext` were seen to fail without the fix.
`anObjectOfADeletedBucketStaysHiddenThroughRevivalsOfTheMapsGroup` guards against hiding too little. None of this was staged on real nodes.

## Cost

A number in each version. Each revival of the map's group adds one to each segment that is changed after it, and to each write to that segment's buckets.
`Version`, `CatalogEntries` and `SegmentRevision` have a new field each, and `Scan` carries a `BucketSighting`.

An object that was written under a state which the catalog has lost is never collected. [Entry 701](701-a-deleted-object-showed-after-two-revivals.md) hides it once its bucket has been deleted.

## What was tried against it

A second reader looked for an object that is hidden or collected although nobody deleted its bucket, and found none. Every kind of write takes the id and the revision from one state of the catalog.
Stale copies, revived mirrors, several eras, splits, appends and refused deletions were followed through the code, and none was run.

The rule needs each revival of the map's group to have an era of its own. [Entry 700](700-two-revivals-shared-an-era.md) sees to that.
