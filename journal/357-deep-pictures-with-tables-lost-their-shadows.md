# Deep pictures whose profile is a look-up table lost their shadows

> Bug, [media](areas/media.md).

## How it showed

A linear PNG or TIFF of 16 bits with such a profile kept 15 of sRGB's darkest 65 levels.

## Cause

[The fix for deep pictures](272-deep-pictures-lost-their-shadows.md) looked only at profiles that are made of curves.

## Fix

A table's steepness is measured in the same way, on its greys. A steep one gets a second transform, from 16 bits, which converts the picture as it is decoded.

## Test

Two more cases of `UnusualPicturesTest.aDeepPictureKeepsItsShadows`, which are the first reproduction. They fail without the fix, and keep over 60 levels with it.

## Cost

A steep table takes a second transform to set up, and a deep picture pays for it at every pixel of the source. That was not measured.

## What was tried against it

A second reader ran PNGs that were interlaced or had alpha, and TIFFs with planes, tiles, 12 bits or a turn, with a table and with curves. All kept 65 levels, or 59 at an alpha of 90%.
