# A revived shard can take a write to a deleted bucket

## How it showed

It was found by reading [entry 320](320-a-revival-let-a-write-into-a-deleted-bucket.md), and then shown in a test with a scripted log. It was not tried on real nodes.

## Cause

A deletion's fence is an entry in each shard's log, and a revival can lose it like any other. A write that was admitted before the deletion then passes.

## Fix

None was tried. A revived shard would have to refuse writes until it has been fenced again from the catalog.

## Test

`BucketsTest.aShardThatIsRevivedFromBeforeADeletionStillRefusesALateWrite` is expected to fail.

## Cost

None.
