# A GIF that was cut just before a frame gave a shorter animation

## How it showed

It succeeded although its last block announced a frame that did not come.

## Cause

Some encoders leave out the mark at the end, so any end between two blocks passed.

## Fix

An animation fails if it ends after such a block. A still of its first frame is right, and passes. So does a file with one whole frame, which is taken for a still.

## Test

`UnusualPicturesTest.anAnimationThatIsCutWhereAFrameIsAnnouncedFails`, which fails with the old modules.

## Cost

None that we saw.
