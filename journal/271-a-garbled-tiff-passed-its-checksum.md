# A garbled TIFF succeeded although its checksum was wrong

> Bug, [media](areas/media.md).

## How it showed

Half of the Deflate TIFFs in which 16 bytes were garbled gave a wrong picture.

## Cause

libtiff stops inflating once a strip is full. If damage has made the strip longer, it never reaches the checksum.

## Fix

The recipe makes it inflate the rest.

## Test

`UnusualPicturesTest.aTiffThatFailsItsChecksumFails`. It fails with the old modules. The first reproduction now gives 0 of 20, and 200 more garbled files all failed.

## Cost

The native build links Debian's libtiff, and lacks this edit like the others for damage.

## What was tried against it

A second reader read the edit for strips with spare rows or without a checksum, and found nothing.

A third reader garbled 200 more, with tiles, planes, predictors and strips of one row. None gave a wrong picture.
