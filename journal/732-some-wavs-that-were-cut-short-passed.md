# Some WAVs that were cut short passed

> Bug, [media](areas/media.md).

## How it showed

Half of an RF64 file, or of a WAV with a `fact` chunk, as A-law and MP3 have, succeeded with half of its sound.

## Cause

We took the demuxer's lack of a length as the sign of a cut. It finds one in those chunks.

## Fix

We read the sizes of the file and of its sound ourselves. If both say that there is more, it is truncated.

## Test

`TranscodeTest.aWavOfAnyKindThatIsCutShortFails`, which fails with the old modules.

## Cost

One of 680 real files is newly refused: the first 1,024 bytes of a WAV of 90 KB.

## What was tried against it

A second reader tried WAVs that were written to a pipe, and ten pairs of wrong sizes. [RF64 of unknown size was newly refused](922-an-rf64-of-unknown-size-was-refused.md).
So is A-law whose sizes both claim a few bytes too many, as plain PCM was already. It is just like a file that lacks them.
