# A cropped WebP lost its picture, and a narrow one turned green

> Bug, [media](areas/media.md).

## How it showed

With `cover` or `crop`, a lossy WebP with soft transparency came out nearly blank. One that was 1 or 2 pixels wide came out green.

## Cause

libwebp 1.2.4 skips the rows of alpha above the cut if they have the horizontal filter, although its first column is predicted from the row above.
Its scaler goes wrong on a plane of colour that is one sample wide.

## Fix

libwebp is never asked to cut the top of a picture that has alpha, or to scale a strip of under 8 pixels. Our resizer does both.

## Test

`UnusualPicturesTest.aWebpWithSoftTransparencyKeepsItWhenItsTopIsCutOff` and `aVeryNarrowWebpKeepsItsColour`, which fail with the old modules. The first reproduction now passes.

## Cost

The rows above the cut are scaled and held too, so a small cut from the bottom of a large transparent WebP needs more memory.

## What was tried against it

A second reader read the change, and found nothing.

A third reader ran 180 WebP files, from one pixel wide, with each filter of alpha and random crops and fits. Each looked like the same cut of what `dwebp` decodes.
