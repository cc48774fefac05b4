# A revived replica confirmed a stale read

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and shown in a test. A replica had missed three elections when its group was revived from it, and it then saved a write. One of the two that had been given up led the old group again.
It asked the survivor for its term, counted the answer towards a majority, and was ready to serve a read without that write. The same could befall an old leader that had only been paused, with no second node.

## Cause

A read is confirmed by voters that are in no later term, since a new leader would have raised a majority's. A revival raises only the survivor's, by two, which can leave it below the old leader's.
Every other message from before a revival was refused already.

## Fix

A request for a term says where the asker's log ends, and is refused if that is in an earlier era.

## Test

`RevivalTest.theLastCopyConfirmsNoReadOfALeaderFromBeforeTheRevival` was seen to fail without the fix.

## Cost

A field in `BarrierRequest`. Two old replicas that reach only each other still serve the old data, as [the operator is told](../docs/recovery.md#when-two-of-three-disks-are-lost).

## What was tried against it

A second reader read the change, and found nothing.

On three real nodes, two were paused, the third was revived and overwrote 24 keys, and one of the two was resumed. All 5,708 reads through it gave the new values, as did every node once the other was back.
The survivor had missed no election in that run.
