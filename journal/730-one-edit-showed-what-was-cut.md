# One edit showed and played what was cut

> Bug, [media](areas/media.md).

## How it showed

By attacking the fixes for [several edits](464-edited-sound-was-cut-at-whole-packets.md) and for [one](465-one-edit-left-no-frame-to-show.md).

- If a pause followed the only piece, it showed frames from before the cut, and played 500 ms of sound too many.
- Otherwise the sound went on for up to 55 ms after the cut.

## Cause

We left a single piece to FFmpeg, which takes a later pause for a piece, and ends at a whole packet.

## Fix

A list with a pause after its first piece is followed as one of several pieces is. The sound of a single piece is cut to its length.
The end of the only piece of a fragmented clip is still ignored, as in FFmpeg, since its header was written before its length was known.

## Test

`EditedClipsTest.aPauseAfterTheOnlyPieceShowsNothingThatWasCut` and `TranscodeTest.oneEditEndsAtItsOwnSampleWhetherOrNotAPauseFollows`, which fail with the old modules.

## Cost

An excerpt that reaches the end of an MP4 lacks the encoder's padding, which FFmpeg 5.1 plays. 27 of 680 real files became 1 to 85 ms shorter. Those named "half a second" now have 500 ms.

## What was tried against it

A second reader compared single edits with the sound from before it was encoded. AAC, Opus and MP3 began at their sample, and [Vorbis did not](921-one-edit-of-vorbis-began-late.md).
Other programs [ignore the end of a fragmented clip's edit too](924-what-looked-like-bugs-in-media.md).
