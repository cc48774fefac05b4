# On full disks, a delete in a deleted bucket got 204

> Bug, [clients](areas/clients.md).

## How it showed

It was found by reading, and shown in a test. A node that could not read the catalog confirmed deletes in a bucket that was gone. Nothing was written.

## Cause

On full disks a delete that would remove nothing is answered from a look at its key, and so never meets the shard's fence.

## Fix

Before it gives that answer, the node confirms under a lease on the catalog that the bucket exists.

## Test

`BucketsTest.aNodeThatCannotReadTheCatalogConfirmsNoIdleDeleteInADeletedBucketOnFullDisks` and
`anIdleDeleteOnFullDisksThatIsHeldUpWhileItsBucketIsDeletedFindsNoBucket`. Both were seen to fail without the fix.

## Cost

While the disks are full, a node that cannot read the catalog gives 503 for such a delete.
