# Harmless damage was refused in CMYK, RGB and arithmetic JPEGs

## How it showed

Without their end marker, or with 100 zeros before it, they were `bad_media`. So was a progressive JPEG without its end marker, when it shrank eightfold.

## Cause

Only our own reader of scans had those tolerances. These kinds go to libjpeg, whose source failed at the end of the file. A skipped scan could not tell whether it was whole.

## Fix

`jpeg_source.c` takes over at the end of each of libjpeg's scans. It passes over filler by the rules of [journal 265](265-a-jpeg-whose-tail-is-zeros.md), and
supplies a missing end marker once every coefficient has come. A skipped scan that reaches the end of the file is read in full.

**Still open:** over 64 bytes of filler that is not zeros. In an ordinary JPEG we tell that from damage by decoding it and looking at the last
byte's padding. libjpeg keeps its position in bits to itself, and we found no other test that would not let damage through.

## Test

`UnusualPicturesTest.harmlessDamageChangesNothingInAnyKindOfJpeg`. It fails with the old modules. The first reproduction now succeeds for all four kinds.
`longFillerOfTextChangesNothingInAJpegOfRgb` is expected to fail.

## Cost

A progressive JPEG without its end marker takes the time of a full reading, and 10 more bytes of memory for each block. An arithmetic JPEG that
lacks only its last few bytes may pass for one that lacks its end marker.

## What was tried against it

A second reader read `jpeg_source.c` for endless loops and reads out of bounds, and found none. No new picture was run.
