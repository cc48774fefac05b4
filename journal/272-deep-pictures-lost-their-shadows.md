# Deep pictures were cut to 8 bits before their curve was applied

> Bug, [media](areas/media.md).

## How it showed

A linear AVIF of 12 bits kept 14 of sRGB's darkest 65 levels. PNG and TIFF of 16 bits with a linear profile did the same.

## Cause

Colours are [converted once the picture is small](84-colours-are-converted-once-the-picture-is-small.md), and the resizer works in 8 bits.

## Fix

If one step of 8 bits in the source's curve is more than two of sRGB's, a deep HEIC, AVIF, PNG or TIFF is converted as it is decoded. [So is one whose profile is a look-up table](357-deep-pictures-with-tables-lost-their-shadows.md).

## Test

`UnusualPicturesTest.aDeepPictureKeepsItsShadows`. It fails with the old modules. The AVIF now keeps all 65 levels.

## Cost

Such pictures pay for the conversion at every pixel of the source. An interlaced PNG of that kind is held at 8 bytes a pixel.

## What was tried against it

A second reader gave it a linear profile that is a look-up table, which [still lost the shadows](357-deep-pictures-with-tables-lost-their-shadows.md).

A third reader ran linear AVIFs of 10 and 12 bits that were grey, RGB, subsampled, turned or mirrored. Those of 12 bits kept all 65 levels, and that of 10 bits kept 47.
