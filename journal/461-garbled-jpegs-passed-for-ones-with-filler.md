# Garbled JPEGs passed for ones with a little filler

## How it showed

We overwrote 1, 16 or 512 bytes in 720 Huffman-coded JPEGs of nine kinds. 112 gave a wrong picture although `djpeg` warned of extraneous bytes or a bad code.

## Cause

Up to 64 bytes before a marker were always taken for a camera's filler. But a decoder that has miscounted by a few units leaves just so many.

## Fix

Eight bytes or more are filler only if the scan before them ends in padding. Fewer may be the rest of an encoder's last word.
The kinds that libjpeg decodes are [read again to see that](460-long-filler-got-jpegs-refused.md).

## Test

`UnusualPicturesTest.aJpegThatLeavesAFewUnitsOverMostlyFails`, which fails with the old modules. Of the 112, 42 still pass. The rule leaves those that have under
eight bytes over or stop at bits that look like padding, and so look like a whole picture with filler. Refusing them would refuse such pictures too.
No result for 1,548 real pictures changed.
`everyGarbledJpegThatDjpegReportsFails` shows what is left, and is expected to fail.

## Cost

A JPEG whose encoder both pads wrongly and leaves eight or more bytes that are not zeros may now be refused. We found none.

## What was tried against it

A second reader replaced the tail of 27 JPEGs by text, or cut out or repeated a piece, 243 times in all. Nine gave a changed picture, as they did before, when nine more did too.
