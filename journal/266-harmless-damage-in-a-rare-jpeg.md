# Harmless damage was refused in CMYK, RGB and arithmetic JPEGs

> Bug, [media](areas/media.md).

## How it showed

Without their end marker, or with 100 zeros before it, they were `bad_media`. So was a progressive JPEG without its end marker, when it shrank eightfold.

## Cause

Only our own reader of scans had those tolerances. These kinds go to libjpeg, whose source failed at the end of the file. A skipped scan could not tell whether it was whole.

## Fix

`jpeg_source.c` takes over at the end of each of libjpeg's scans. It passes over filler by the rules of [journal 265](265-a-jpeg-whose-tail-is-zeros.md), and
supplies a missing end marker once every coefficient has come. A skipped scan that reaches the end of the file is read in full.

Over 64 bytes of filler that is not zeros [took a second fix](460-long-filler-got-jpegs-refused.md).

## Test

`UnusualPicturesTest.harmlessDamageChangesNothingInAnyKindOfJpeg`. It fails with the old modules. The first reproduction now succeeds for all four kinds.

## Cost

A progressive JPEG without its end marker takes the time of a full reading, and 10 more bytes of memory for each block. An arithmetic JPEG that
lacks only its last few bytes may pass for one that lacks its end marker.

## What was tried against it

A second reader read `jpeg_source.c` for endless loops and reads out of bounds, and found none.

A third reader gave ten kinds of JPEG four kinds of long filler, which [was refused](460-long-filler-got-jpegs-refused.md). Of 24 arithmetic JPEGs with 4 to 60 bytes of text as filler,
the 12 with a flat bottom were refused, 11 came out right, and one came out changed.
