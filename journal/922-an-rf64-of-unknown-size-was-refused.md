# An RF64 file of unknown size was called truncated

> Bug, [media](areas/media.md).

## How it showed

By attacking [the fix for cut WAVs](732-some-wavs-that-were-cut-short-passed.md). A whole file whose two sizes were 2^32 - 1 or 2^63 - 1 passed before that fix, and was `bad_media` with it. We forged them.

## Cause

A program that writes to a pipe leaves such a number, and we allowed for that only in a plain WAV.

## Fix

The sizes that mean "unknown" in a plain WAV do so in RF64 too, and so do those that no file can have.

## Test

`TranscodeTest.anRf64FileMayLeaveItsSizesUnknown`, which fails with the old modules.

## Cost

An RF64 file of 2 to 4 GiB that is cut short passes, as a plain WAV of that size does. [Entry 650](650-a-cut-wav-of-three-gibibytes-passed.md) narrowed that.

## What was tried against it

A second reader only read it, and found nothing beyond the cost above.
