# One edit of Vorbis began late

> Bug, [media](areas/media.md).

## How it showed

Vorbis in an MP4 that was trimmed began 64 to 832 samples late, and could end 17 ms early. FFmpeg 5.1 does the same. We compared both with the sound from before it was encoded.

## Cause

FFmpeg reaches an edit by skipping a number of samples from an earlier packet. The first packet that a Vorbis decoder gets gives none, so it skips too far.

## Fix

We follow that edit ourselves, as we do [several](464-edited-sound-was-cut-at-whole-packets.md).

## Test

`TranscodeTest.oneEditOfVorbisBeginsAtItsOwnSample`, which fails with the old modules. The first reproduction is now right to the sample.

## Cost

The index of such a clip is read twice.

## What was tried against it

A second reader tried whole, delayed, trimmed and cut clips, late starts, and an edit longer than its sound. None fared worse than before. But [one that ended in zeros](983-an-mp4-passed-with-a-tail-of-zeros.md) passed, as it had before.
