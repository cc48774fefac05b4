# A confirmed write was left in a deleted bucket

> Bug, [clients](areas/clients.md).

## How it showed

A PUT that overlapped a DeleteBucket got 200. If the deleting node then died, the bucket stayed deleted with the object in it,
and the next bucket of that name showed the object under its own policy. A node that could not read the catalog confirmed writes
to a deleted bucket for as long as that lasted. With no fault, other clients got `NoSuchBucket` during a deletion that was then refused.

## Cause

A deletion removed the bucket's entry, waited out the leases, listed the bucket again and put the entry back if it had to. Only that
request's thread knew that the second look was owed, and nothing stopped a late write at its shard.

## Fix

The fence that [entry 98](98-five-suspicions-and-two-ablations.md) weighed and did not build. A write names the revision of the catalog's segment
that admitted it. A deletion marks the bucket as closing, has every shard refuse earlier revisions, lists the bucket, and deletes it
only if the mark is unchanged. The check is in the shard's machine, so it covers every kind of write, and a split copies it. A writer that
has waited a second for a mark removes it, so a crash needs no recovery. Nothing is put back any more.

A fence for each name would have left a row in every shard for every bucket ever deleted. One for each segment leaves at most 64.

A deleted entry stays until the leases have run out, so that no node applies the old policy to a new bucket. HeadBucket, listings and the
like now need a lease, since a node without one could say that a deleted bucket exists.

## Test

`BucketsTest` holds up each kind of write through a deletion and a split, cuts the writer off from the catalog, and puts a write and a
crash before each step. On the old code 17 of its 23 cases fail, though a few of those only because it has fewer steps. It replaces a case of
`WritingTest` which required a late write to bring a deleted bucket back. In the first reproductions on real nodes, each racing PUT now either gets 404 or
keeps its bucket, also when the deleting node is killed.

## Cost

- A deletion takes three changes of the catalog where it took one, and one entry in every shard's log.
- Each write reads one more row. After a deletion, a node's next write to any bucket of that segment may be sent twice.
- A node that cannot read the catalog refuses HeadBucket and DeleteObjects, and writes to buckets whose segment has been fenced since.
- After a crash of the deleting node, the first write waits a second, and needs the map's group.
- The formats of a bucket's entry, of a write and of a shard's table have changed.

## What was tried against it

A second reader followed functions' writes, splits, repeats and revivals through the code. Tests then showed two ways past the fence: a revival of the map's group ([320](320-a-revival-let-a-write-into-a-deleted-bucket.md)), and an idle delete on full disks ([321](321-an-idle-delete-skipped-the-fence.md)).
