# What changed slowly was frozen in an animated WebP

## How it showed

A tester of clients and media made a moving preview of a fade from black to white, across which a dot moves. Its last frame had a brightness of 23, and not 249. `thumbnail` of such a GIF gave 164.

## Cause

libwebp leaves out what is close to the frame that it was last given, and not to what the viewer sees. So small changes were dropped for ever, as long as anything else moved.

## Fix

A pixel keeps its old value in what the encoder is given, until a change in its block is large enough for the encoder to write it. The error can then never exceed the encoder's own tolerance, which is 3 levels at the default quality.

## Test

`PreviewTest.whatChangesSlowlyIsShownToo` failed with the old modules, at two qualities.

## Cost

One more frame in memory, and one more pass over each. Fades make larger files, since they are now in them. Neither was measured. The tolerance copies a formula of libwebp's.
