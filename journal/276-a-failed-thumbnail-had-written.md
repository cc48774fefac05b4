# A failed thumbnail had replaced an output

## How it showed

If a second rendition named a missing bucket, the call failed, and the first had been overwritten. A missing right and `write_limit` did the same.

## Cause

Each write was checked only when it was made.

## Fix

Before its first write, `thumbnail` asks for room for all the bytes, by the new import `require_room`, since a function does not know its own limit. It then tries each
later output with a delete on a version that no object can have. That meets the same checks as a write, and changes nothing. A disk that fills, or a
bucket that is deleted, between two writes cannot be foreseen, and the documents now say so.

## Test

`ShippedFunctionsOnAClusterTest.aThumbnailThatCannotSaveEveryRenditionSavesNone`. It fails with the old modules. The first reproduction now leaves the old output.
`aThumbnailThatReachesItsLimitOnEffectsSavesNothing` shows what is left, and is expected to fail.

## Cost

Each rendition after the first costs as many commits as one more write. A call with one output costs nothing more.

## What was tried against it

A second reader read the checks before the first write, and found nothing. They were not run under faults.
Another gave a node six second outputs that cannot be written: missing and invalid buckets, a NUL and too long a key. Each failed with no write.
A limit on effects or CPU time can still be reached between two writes. The first has a test now, and the second was seen only by reading.
