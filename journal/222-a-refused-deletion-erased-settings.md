# A refused deletion erased a bucket's settings

> Bug, [clients](areas/clients.md).

## How it showed

A DeleteBucket that raced with uploads got 409, and the bucket had lost its CORS rules and its policy.

## Cause

A writer that found its bucket gone made it again, with a blank entry, before the deletion could put the real one back.

## Fix

Writers never make buckets, and [the entry stays whole until the deletion has decided](220-a-write-left-in-a-deleted-bucket.md). A change that does not make
a value larger is now always allowed in a full segment, so that a mark can always be set and removed.

## Test

`BucketsTest` checks the settings after a write or a crash at each step, and after the loss of a shard half way. Those cases fail on the old code.
The first reproduction now gives 30 deletions that succeed, and 30 that are refused and keep their rules.

## Cost

That of entry 220.

## What was tried against it

A second reader traced concurrent deletions and changes of settings in the code, and found nothing.
