# An MP3 passed with a short tail of zeros

> Bug, [media](areas/media.md).

## How it showed

With its last 100 to 2,000 bytes zeroed, an MP3 that states no length succeeded, 25 times of 25, and ended early. One that states it did so 14 times.

## Cause

A last frame may well end in zeros, and some programs add more. So we allowed 2 KiB of them.

## Fix

The frame's side information says where its data ends. Zeros are padding only if they begin there, or after the encoder's name. Zeros that begin within its data, or
within that of the frames that should follow, are `bad_media`.

## Test

`TranscodeTest.anMp3WhoseLastFewFramesAreZerosFails`, which fails with the old modules. In five MP3s from two encoders, 6 of 125 such tails still pass, and in 27
real ones about a fifth. The rule leaves those that begin between two frames, or where a frame's data ends, as padding would: they look like a shorter
recording that is padded. All those files pass whole with 10 or 1,000 zeros after them, and none of 680 real clips and recordings is newly refused.
`anMp3WhoseZerosBeginBetweenTwoFramesFails` shows what is left, and is expected to fail.

**No fix is possible for the rest.** An MP3 that states no length may end after any frame, and programs do pad it with zeros. So a file whose zeros begin between two frames is, byte for byte, the shorter recording
with padding. The format proves nothing, and refusing one would refuse the other.

## Cost

None that we saw.

## What was tried against it

A second reader cut, zeroed, shortened or lengthened seven recordings at 420 random places. Seven more are refused than before. One that had a piece cut out newly passes.
