# Transparent AVIF and HEIC pictures had grey edges

> Bug, [media](areas/media.md).

## How it showed

A red shape with a hard edge matched `avifdec` to 28 dB at 4:2:0, and to 59 dB at 4:4:4.

## Cause

We premultiplied each plane by itself. A sample of colour that two or four pixels share took the alpha of the first, so an opaque pixel beside a clear one lost its colour.

## Fix

Such a picture is turned to RGB first, as deep ones are, unless it shrinks threefold or more.

## Test

`UnusualPicturesTest.aTransparentAvifKeepsTheColourOfItsEdges`, which fails with the old modules. The shape now matches to 59 dB.

## Cost

Those pictures take more memory and time, which we did not measure.

## What was tried against it

A second reader tried 11 such AVIFs, with odd sizes, tiles, crops, rotation, 12 bits, a profile and HDR. Where alpha is smooth, each matched the old result to 44 dB or more.
