# A trigger's failure listed only eight writes

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading. A failure named the first eight objects that its invocation had written, and did not say that there were more. Sending it again
repeats them all, so whoever went by the list was misled.

## Cause

`Deliveries` cut the list to keep the outbox's rows small.

## Fix

A failure lists every write, up to 96 KiB of names, so that it fits in a shard's answer. Beyond that, `unlisted_writes` says how many are left out, and the
invocation's record has them for as long as it is kept. Batches in the outbox no longer hold failures in memory, and a listing ends at 1 MiB.

## Test

`TriggerDispatcherTest.aFailureListsEveryWrite` and `aFailureCountsTheWritesThatDoNotFitInAListing`. Both fail without the fix.

## Cost

A failure can take 96 KiB on disk, and a listing shows fewer of such large ones. The API has a new field.

## What was tried against it

By reading only: a successor copies every intent, so the last failure of a chain lists its predecessors' writes too. Nothing was found.
