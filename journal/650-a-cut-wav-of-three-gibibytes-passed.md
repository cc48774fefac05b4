# A WAV of 2 to 4 GiB that was cut short passed (mostly mended)

> Bug, [media](areas/media.md).

## How it showed

It was the cost of [entry 922](922-an-rf64-of-unknown-size-was-refused.md), and the author showed it with forged sizes. One second of a WAV or RF64 file that claimed 3 GB succeeded as a whole recording.

## Cause

Every size from 2 to 4 GiB was taken for what a program leaves when it writes to a pipe.

## Fix

Those programs leave about the largest number that fits, with or without a sign. So only a size within 1 MiB of 2 or 4 GiB, or one that no file can have, means "unknown".

**Still open:** a cut file that truly had such a size. It is, byte for byte, a shorter recording that was written to a pipe, so no fix is possible.

## Test

`TranscodeTest.oneThatClaimsASizeBetweenThoseWasCutShort` failed with the old modules. `aWavMayClaimAboutTwoOrFourGibibytes` guards the other side, and `aWavOfJustTwoGibibytesThatWasCutShortFails` is expected to fail.

## Cost

A whole file with any other made-up size between 2 and 4 GiB is now refused, as one with a smaller made-up size already was. We know of no program that writes one.

## What was tried against it

A tester forged eight sizes at or just under 2 and 4 GiB. All passed, as before.
