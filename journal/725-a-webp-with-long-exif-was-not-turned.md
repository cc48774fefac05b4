# A WebP with long EXIF was not turned upright

> Bug, [media](areas/media.md).

## How it showed

A WebP whose EXIF had its first directory at byte 9,000 came out sideways.

## Cause

We read 4 KiB of the EXIF, and a directory may be anywhere in it.

## Fix

We read up to 1 MiB.

## Test

`UnusualPicturesTest.aWebpIsTurnedUprightWhereverItsExifHasItsDirectory`, which fails with the old modules.

## Cost

None that we saw.

## What was tried against it

A second reader read the bounds of the EXIF reader, and found nothing.
