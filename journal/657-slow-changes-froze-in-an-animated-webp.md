# What changed slowly was frozen in an animated WebP

> Bug, [media](areas/media.md).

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

## What was tried against it

A tester compared eight animations at five qualities in the native build, before and after. None lost more than 0.1 dB, and the best gained 12 dB. Most grew by under 20%, but a slowly changing sky grew 2.4 times at the default quality and 8 times at 20, for up to twice the CPU time. The largest animations ran out of memory. [Entry 1071](1071-the-largest-animations-ran-out-of-memory.md) mended that.
