# A moving preview outlasted its clip

> Bug, [media](areas/media.md).

## How it showed

A tester of clients asked for `fps` 1 near the end of a clip.

## Cause

The clip was read only as far as the last frame that was wanted. If another followed, it was taken to last for the whole of `length_ms`.

## Fix

An excerpt that ends after the clip's declared length is read to its end.

## Test

`PreviewTest.itEndsWithItsClipEvenBetweenTwoOfItsFrames` failed without the fix, with 1,000 ms for 500.

## Cost

Up to a second more of packets is read, and not decoded, near a clip's end or if it declares no length.

## What was tried against it

Previews at and near the end of an MP4, a fragmented one, a WebM without an index and a clip whose sound outlasts its picture all ended with their clip.
