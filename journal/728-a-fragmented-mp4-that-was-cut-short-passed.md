# A fragmented MP4 that was cut short passed

> Bug, [media](areas/media.md).

## How it showed

We cut three such clips at about 245 places each. One time in five, `transcode` gave a part of the sound. If a `sidx` box stated the length, `preview` gave the last frame before the cut for any later time,
94 times of 246, and otherwise it blamed `at_ms`. A tail of zeros did the same.

## Cause

The demuxer takes any end for the true one, and we looked only at the selected track's index.

## Fix

At the end of such a clip, `fragments.c` looks for what shows that there was more: packets of any track beyond the end, a last packet that runs into zeros, a part of another fragment, or a later one in the `sidx`.
A clip without a `sidx` that ends exactly between two fragments is a whole, shorter clip, with or without zeros after it.

## Test

`InterruptedClipsTest.aClipThatEndsWithinAFragmentFails` and `aClipMayEndBetweenTwoFragmentsUnlessItListsMore`, which fail with the old modules. None of 680 real clips and recordings is newly refused for this.

## Cost

A few small reads. A frame within 16 of the cut now fails, as it does in any other MP4.

## What was tried against it

A second reader tried 13 layouts of fragments from FFmpeg, with either track the longer, and Chromium's recordings. None was refused, but [a clip that ends in a `moof` was](920-a-clip-that-ends-in-a-list-of-packets-was-refused.md).
