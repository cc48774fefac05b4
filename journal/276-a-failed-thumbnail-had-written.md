# A failed thumbnail had replaced an output

> Bug, [media](areas/media.md).

## How it showed

If a second rendition named a missing bucket, the call failed, and the first had been overwritten. A missing right and `write_limit` did the same, and so did a small limit on effects.

## Cause

Each write was checked only when it was made.

## Fix

Before its first write, `thumbnail` tries each later output with a delete on a version that no object can have. That meets the same checks as a write, and changes nothing.
It then asks for room for all the bytes and all the writes, by the import `require_room`, since a function does not know its own limits. No other shipped function writes twice. A disk that fills, or a
bucket that is deleted, between two writes cannot be foreseen, and the documents now say so.

## Test

`ShippedFunctionsOnAClusterTest.aThumbnailThatCannotSaveEveryRenditionSavesNone`. It fails with the old modules. The first reproduction now leaves the old output.
`aThumbnailThatReachesItsLimitOnEffectsSavesNothing` tries each limit, and failed until the writes were counted too.

## Cost

Each rendition after the first costs as many commits as one more write. A call with one output costs nothing more.

## What was tried against it

A second reader read the checks before the first write, and found nothing. They were not run under faults.
Another gave a node six second outputs that cannot be written: missing and invalid buckets, a NUL and too long a key. Each failed with no write.
They also found the limit on effects, and [too long a key](720-too-long-a-key-was-a-trap.md). A third found [the limit on output](721-a-limit-on-output-failed-a-call-that-had-written.md).
By reading, the limit on CPU time can still be reached in the few instructions between two writes, which [cannot be known beforehand](924-what-looked-like-bugs-in-media.md).
A fourth read the count of effects, and found nothing.
