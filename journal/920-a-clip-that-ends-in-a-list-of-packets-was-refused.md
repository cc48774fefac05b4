# A whole clip that ends in a list of packets was called truncated

> Bug, [media](areas/media.md).

## How it showed

By attacking [the fix for cut fragments](728-a-fragmented-mp4-that-was-cut-short-passed.md). A fragment may have its `mdat` before its `moof`, and a last `moof` may be empty. FFmpeg reads every packet of the first kind, and both
passed before that fix. With it, any call that reached their end was `bad_media`. We forged both files.

## Cause

A `moof` after the last packet was always taken to await its data.

## Fix

The packets of a whole `moof` are known, so a cut shows in them already. It is a sign of damage only if zeros follow it, which may have wiped out its list.

## Test

`InterruptedClipsTest.aWholeClipMayEndInAListOfPackets`, which fails with the old modules. `aClipThatEndsBetweenAListOfPacketsAndTheirDataFails` guards the other side.

## Cost

None that we saw. Such a clip that is also padded with zeros is still refused, since it is just like a copy that was interrupted within the `moof`.

## What was tried against it

A second reader cut seven kinds of fragmented clip after each `moof`, and added nothing, zeros or other bytes. All 150 were refused, and the whole clips passed.
