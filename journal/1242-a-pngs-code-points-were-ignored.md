# A PNG's `cICP` chunk was ignored

> Bug, [media](areas/media.md).

## How it showed

A tester of [entry 1053](1053-a-pngs-gamma-was-ignored.md) noted it. A PNG in Display P3, PQ or HLG got the wrong colours.

## Cause

libspng does not know the chunk, and we passed over it.

## Fix

It is read before the pixels, and comes before a profile, `sRGB` and `gAMA`, as the standard says. The narrow range is stretched. A chunk that is damaged, has a matrix, or names primaries or a curve that we do not know is ignored.

## Test

Five of the eight cases of `PictureFormatsTest.butItsCodePointsComeFirst` failed with the old modules. The others have chunks that must be ignored.

## Cost

A colour transform for those pictures.

## What was tried against it

Another tester ran nine sets of code points on a cluster, each in seven kinds of PNG: grey, palette, RGB and alpha, with 8 or 16 bits. The kinds agreed with each other, and none was refused. PQ and HLG were not compared with another decoder.
A million such chunks took 0.2 s, and a file that ends within one is `bad_media`.
