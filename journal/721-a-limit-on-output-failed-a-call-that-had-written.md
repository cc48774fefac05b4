# A limit on output failed a call that had written

> Bug, [media](areas/media.md).

## How it showed

By reading, in the search for other causes like [the limit on effects](276-a-failed-thumbnail-had-written.md). With a small `output_bytes`, five shipped functions saved their
output and then failed as `output_limit`.

## Cause

They printed their result last.

## Fix

They print and flush it before the first write. `append` cannot, since it prints the version that its write gives.

## Test

`ShippedFunctionsOnAClusterTest.aFunctionThatCannotPrintItsResultSavesNothing`, and a row of `aThumbnailThatCannotSaveEveryRenditionSavesNone`. Both fail with the old modules.

## Cost

The result, of up to a kilobyte, travels with the function if it moves to write.

## What was tried against it

A second reader read the order of printing and writing in each function, and found nothing.
