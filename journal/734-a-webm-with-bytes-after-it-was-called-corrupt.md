# A WebM with bytes after it was called corrupt

> Bug, [media](areas/media.md).

## How it showed

Three zeros, or a line of text, after a whole WebM or Matroska clip failed any call that reached its end.

## Cause

We have the demuxer report whatever it cannot parse, and it reads on after the segment.

## Fix

If the segment states its size, the demuxer sees no zeros or text that follow it. In a live recording, which states none, they cannot be told from damage and still fail.

## Test

`InterruptedClipsTest.paddingOrTextMayFollowAWholeClip`, which fails with the old modules.

## Cost

None that we saw.

## What was tried against it

A second reader read the bounds, and tried Chromium's recordings, which pass. One with bytes after it [is rightly refused](924-what-looked-like-bugs-in-media.md).
