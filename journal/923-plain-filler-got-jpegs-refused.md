# A little plain filler got JPEGs refused

> Bug, [media](areas/media.md).

## How it showed

By attacking [the fix for garbled JPEGs](461-garbled-jpegs-passed-for-ones-with-filler.md). We put 1 to 64 bytes before a marker, in six kinds of JPEG. With text or one repeated byte, 24 of 1,920 were refused.
The code before those fixes refused none, and the documents promise to tolerate them.

## Cause

Such bytes may be whole units of the picture by chance, which that fix takes for damage.

## Fix

After a scan that ends in padding, two or more equal bytes, or four or more of text, are filler. Codes seldom look like that.
Two of those files are still refused, and 11 of 960 with random filler, as before. That [cannot be helped](461-garbled-jpegs-passed-for-ones-with-filler.md).

## Test

`UnusualPicturesTest.aLittleTextOrOneByteOverAndOverIsFiller`, which fails with the old modules.

## Cost

None that we saw. Of 3,000 JPEGs with one byte garbled, just as many pass as before.

## What was tried against it

A second reader only read it, and found nothing.
