# A PNG's gamma was ignored

> Bug, [media](areas/media.md).

## How it showed

A tester of clients made a thumbnail of a PNG with `gAMA`. A linear one comes out far too dark.

## Cause

Only an ICC profile was read, and the output says nothing of the source's curve.

## Fix

Without a profile or an `sRGB` chunk, `gAMA` gives the curve, and `cHRM` beside it the primaries. A gamma within 5% of 2.2 is taken for sRGB's curve, since encoders write it for that. Senseless values are ignored.

## Test

`PictureFormatsTest.aPngWithoutAProfileFollowsItsGammaAndPrimaries` failed without the fix.

## Cost

A colour transform for those pictures.

## What was tried against it

A tester tried 31 PNGs on a cluster: grey, deep, with alpha or a palette, and with chunks that were damaged, doubled, misplaced or senseless. None failed. A `cICP` chunk was still not read, which [entry 1242](1242-a-pngs-code-points-were-ignored.md) mends.
