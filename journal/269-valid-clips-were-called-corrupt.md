# Open groups of H.264, and clips that were trimmed into Matroska, were called corrupt

> Bug, [media](areas/media.md).

## How it showed

9 of 100 frames of H.264 with open groups "cannot be rebuilt". In HEVC that was trimmed into Matroska, "a frame has no time".

## Cause

FFmpeg withholds frames until it has shown a point of recovery, but forgets that it has when it is drained. And its Matroska demuxer gives no time to a frame whose time is negative.

## Fix

Once the decoder has given one frame, it is told to give all. Setting that from the start would also have shown frames that it could not rebuild.
Frames that an edit list hides are now taken from it too, so their damage is seen. Near a clip's start, a frame without a time is decoded if needed, and never shown.

## Test

`EditedClipsTest.everyFrameJustAfterTheKeyframeOfAnOpenGroupIsRebuilt` and `aClipThatWasTrimmedIntoMatroskaIsRead`, which fail with the old modules. The first reproduction now refuses nothing.

## Cost

None that we saw.

## What was tried against it

A second reader read when the decoder is told to give every frame, and found nothing.

A third reader asked for every frame of three more clips with open groups (a variable rate, eight B-frames, fields), and for 80 frames of H.264 and HEVC that were trimmed into Matroska and MP4. None was refused or out of place.
