# The largest animations ran out of memory

> Bug, [media](areas/media.md).

## How it showed

A tester of [entry 657](657-slow-changes-froze-in-an-animated-webp.md) made an animated WebP of a GIF of 4096 x 4096. It failed as `memory_limit`, and had succeeded before that fix.

## Cause

Each frame was copied into the encoder's format, beside the one that is now kept.

## Fix

The frame is compared where it is.

## Test

`PictureFormatsTest.anAnimationNeedsNoSpareCopyOfItsFrames` failed with the old module. The tester's GIF succeeds again, and 40 other outputs keep their bytes.

## Cost

None. An animated WebP of 4096 x 4096 as the source still needs too much memory at its full size, as it did before. One of 3900 x 3900 fits.
