# A clip with one edit had "no frame to show"

> Bug, [media](areas/media.md).

## How it showed

An undamaged clip was `bad_media` if its only edit began after the first group of H.264 with intra refresh, or lay within one long frame, as in a trimmed recording of a screen.

## Cause

FFmpeg follows a single edit for us. It leaves out all before the last frame that the index calls a keyframe, although that may be none, and it hides a frame that appeared before the edit.

## Fix

If that leaves us without the frame, we follow the edit ourselves, [as we do several](268-an-edit-list-gave-a-later-frame.md).

## Test

`EditedClipsTest.anEditMayBeginLongAfterTheOnlyTrueKeyframe` and `anEditMayLieWithinOneFrame`, which fail with the old modules. No preview of a real clip changed.

## Cost

Such a clip's header is read once more. Any other single edit that begins within a frame still starts with the next frame, as in `ffmpeg`.

## What was tried against it

A second reader asked for 960 frames under random lists of one to three pieces and pauses, in six kinds of clip, and each was right once [a pause after a single piece](730-one-edit-showed-what-was-cut.md) was mended.
[An edit in a fragmented clip](731-a-clip-trimmed-into-fragments-began-before-its-cut.md) was ignored.
