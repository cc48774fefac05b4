# Long filler that is not zeros got some JPEGs refused

> Bug, [media](areas/media.md).

## How it showed

With over 64 such bytes before its end marker, a progressive, CMYK or RGB JPEG was `bad_media`. So was a progressive one whose filler held a marker.

## Cause

Only our reader of ordinary sequential scans could tell filler from what is left over after damage. libjpeg says neither where in its last byte a scan ended, nor whether its codes made sense.

## Fix

When bytes are left over, `jpeg_check_scans` reads the scans of any Huffman-coded JPEG once more, strictly, and keeps nothing. Long filler passes if all of this holds:

- It follows the scan that completes the picture. At first we allowed it after any scan, and a scan that had lost its marker passed for filler.
- The scan ends in padding, and within no run of empty blocks.
- The scan does not end in bytes like the filler's, as it does where text has taken the place of its tail.
- No run of empty blocks follows one that could have gone on. Noise is mostly valid codes in a progressive scan, but soon does that.
- The filler is not itself whole blocks.

Once the picture is whole, no further marker is read.

**Still open: arithmetic JPEGs, for which no fix is possible.** The encoder leaves out the zeros that its scan would end in, and the decoder reads the
filler in their place. With text as filler, `djpeg` gave another picture for 3 of 20 pictures, and for 20 of 20 that had a white margin at the bottom, where
6 to 18% of the samples changed. Nothing marks where the filler begins, and a garbled scan that ends early leaves the same kind of bytes. `djpeg` warns of it.
Cut such a file where the decoder stopped, and it is a valid file of the changed picture, which `djpeg -strict` accepts. So the same bytes are two different pictures, each with filler, and any answer
is wrong for one of them. `anArithmeticJpegWhosePictureIsChangedByFillerFails` builds that pair. The standard allows no filler, so no valid file is refused. Short filler changed pictures too, and is [now refused as well](461-garbled-jpegs-passed-for-ones-with-filler.md).

## Test

`UnusualPicturesTest.longFillerChangesNothingInAJpegOfHuffmanCodes` holds the first reproduction, and fails with the old modules.
`textThatHasTakenThePlaceOfAJpegsTailIsNotFiller` and `anArithmeticJpegWhosePictureIsChangedByFillerFails` guard the other side.
`longFillerChangesNothingInAnArithmeticJpegOfNoise` is expected to fail.

We gave eight such kinds of JPEG filler of text, of one byte, and of noise with and without markers. Of 512 calls, 435 were refused before, and 5 are now.
Filler may be whole blocks by chance. No result for 1,548 real pictures changed.

## Cost

A JPEG with filler is read twice. One of 640 garbled files of those kinds left over 64 bytes and now passes, while [many more now fail](461-garbled-jpegs-passed-for-ones-with-filler.md).

## What was tried against it

A second reader gave 27 JPEGs four kinds of filler. None was refused, and no picture changed.
