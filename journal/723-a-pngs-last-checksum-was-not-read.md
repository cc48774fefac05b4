# A PNG's last checksum was not read

> Bug, [media](areas/media.md).

## How it showed

With one bit flipped in the last 600 bytes of a PNG, 8 of 195 gave a wrong picture. So did 7 of 195 with a tail of zeros.

## Cause

libspng checks a chunk when it reads the next one's header, and we stopped at the last row.

## Fix

We let it read that checksum, and nothing beyond. So a file that lacks its end marker still passes.

## Test

`UnusualPicturesTest.aPngThatIsGarbledJustBeforeItsEndFails`, which fails with the old modules. None of those files passes now.

## Cost

One of 1,548 real pictures is newly refused. It is a test of Firefox whose checksum is wrong on purpose.

## What was tried against it

A second reader split the pixels of three PNGs into chunks near their end, added empty chunks and surplus data, and left out the checksum of zlib. None was refused.
