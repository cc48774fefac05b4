# A GIF that was cut just before a frame gave a shorter animation

> Bug, [media](areas/media.md).

## How it showed

It succeeded although its last block announced a frame that did not come.

## Cause

Some encoders leave out the mark at the end, so any end between two blocks passed.

## Fix

An animation fails if it ends after such a block. A still of its first frame is right, and passes. The frame that is announced counts among the `frames`.

## Test

`UnusualPicturesTest.anAnimationThatIsCutWhereAFrameIsAnnouncedFails`, which fails with the old modules.

## Cost

None that we saw.

## What was tried against it

A file that was cut before its second frame was taken for a still, so an animation lost all its movement. A second reader made the announced frame count. The test now has that case, which failed before.
