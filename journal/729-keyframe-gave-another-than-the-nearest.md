# `keyframe` gave another than the nearest

> Bug, [media](areas/media.md).

## How it showed

- In a whole MP4 with a `sidx` box, 3 of 9 times gave a keyframe that was not the nearest.
- A WebM that was cut short gave its last keyframe for any later time, at 183 of 295 places.

## Cause

We trusted two seeks, one in each direction. With a `sidx`, the demuxer knows only the fragments that it has read. In Matroska, a seek fails alike when no keyframe follows and when the rest is lost.

## Fix

In those two cases we read on from the earlier keyframe, for as long as a nearer one may come.

## Test

`InterruptedClipsTest.aWholeClipGivesItsNearestKeyframe` and `aWebmThatIsCutShortGivesNoEarlierKeyframeInPlaceOfALostOne`, which fail with the old modules.

## Cost

In a fragmented MP4, and in Matroska's last group of frames, the frames between two keyframes are read. They are not decoded.

## What was tried against it

A second reader asked for keyframes of those layouts and of Chromium's recordings. Only two answers had changed, both to the nearer keyframe.
