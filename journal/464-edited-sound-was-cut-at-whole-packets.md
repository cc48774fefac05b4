# The sound of an MP4 with several edits was misplaced

> Bug, [media](areas/media.md).

## How it showed

It was 8 ms off after two cuts. With random lists of two to five pieces, the length was up to 182 ms off, and none of 35 excerpts matched its samples.

## Cause

FFmpeg cuts sound at whole packets, and decodes each piece as if it followed the one before.

## Fix

`sound.c` follows such a list itself, as [a preview does](268-an-edit-list-gave-a-later-frame.md). Each piece is an excerpt of the stored track, and a pause is silence.

## Test

`TranscodeTest.eachPieceOfAnEditListGivesItsOwnSamples`, which fails with the old modules. All 35 excerpts, in AAC, ALAC, PCM, MP3 and Opus, now have their exact length and samples.

## Cost

Each piece that does not follow closely on the last costs a seek, and in a lossy codec half a second of decoding.

## What was tried against it

A second reader gave random lists with pauses to Opus, FLAC and AAC, and each had its exact length and samples. [A single piece did not](730-one-edit-showed-what-was-cut.md).
Nor did [a single piece of Vorbis](921-one-edit-of-vorbis-began-late.md).
