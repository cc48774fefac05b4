# After a revival, a confirmed write could be left in a deleted bucket

> Bug, [clients](areas/clients.md).

## How it showed

It was found by reading [entry 220](220-a-write-left-in-a-deleted-bucket.md), and shown in a test. A writer removed a deletion's mark at the map's group, but reached too
few mirrors. The group was then revived from a replica that still had the mark. The bucket was deleted, and the writer's PUT got 200.

## Cause

A deletion took an unchanged mark as proof that no later revision had admitted a writer. A revival can lose such a revision while a node still
has it. And a change of the catalog that was prepared before a revival could commit after it, under a revision that a lost change had used.

## Fix

A mark from before a revival counts for nothing, so the deletion makes a new one, whose fence is above every lost revision. The catalog's primary
refuses a transaction that began in an earlier era, which is then run again.

## Test

`BucketsTest.aMarkWhoseRemovalWasLostInARevivalDoesNotLeaveItsRemoverWritingToADeletedBucket` and
`aDeletionThatOutlastsARevivalSeesTheWriteThatALostRemovalOfItsMarkLetIn`. Both were seen to fail without the fix. The second still failed with only its
first half, which is how the second half was found. It was not tried on real nodes.

## Cost

None outside a revival. No format has changed, but the catalog's machine has one more rule. Reviving a *shard* is [entry 384](384-a-revived-shard-loses-its-fence.md).
