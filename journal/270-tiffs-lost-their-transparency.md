# TIFFs lost their transparency, or were refused for their depth

> Bug, [media](areas/media.md).

## How it showed

CMYK, grey of 16 bits and palettes came out opaque, showing what their alpha hid. Files of 10, 12 or 14 bits, and RGB of under 8, were refused.

## Cause

libtiff's reader of RGBA has a loop for each of a few kinds. It ignores alpha in some, and refuses the rest.

## Fix

`tiff_samples.c` unpacks any depth, with or without alpha and planes. libtiff only decompresses, and still converts YCbCr. `probe`'s `has_alpha` follows the same rule.

## Test

`UnusualPicturesTest.aTiffOfAnyDepthKeepsItsColoursAndItsTransparency`. It fails with the old modules. The first reproduction now passes.
Files that we wrote sample by sample, at each depth from 1 to 16, came out within 2 levels. ImageMagick 6 disagreed on several odd kinds of grey, so it is no judge of those.
Of the real pictures, one TIFF of 12 bits is newly read, and none is newly refused.

## Cost

Every sample passes through 16 bits. CMYK and Lab with alpha are converted before they shrink.

## What was tried against it

A second reader read `tiff_samples.c` for overflows at each depth and for palettes that are read out of bounds, and found none.

A third reader ran 137 TIFFs of random depths, alphas, planes, tiles, compressions, orders and orientations against their source. 13 differed, all with planes and either premultiplied alpha from ImageMagick
or tiles of 16 bits from `tiffcp`. `tiffcp` itself garbles the latter, and planes with premultiplied alpha that `tiffcp` made came out right.
