# A WebP or AVIF whose tail is zeros got an invented part

> Bug, [media](areas/media.md).

## How it showed

As [JPEGs did](265-a-jpeg-whose-tail-is-zeros.md). With tails of all lengths zeroed, a wrong picture came of 117 of 124 lossy WebPs, 145 of 148 lossless ones, 138 of 287 animations,
and 28 of 127 AVIFs. None came of 127 HEICs.

## Cause

Zeros are valid codes. Neither libwebp nor dav1d minds bytes that are left over, and zeros in place of frames are chunks of an unknown kind.

## Fix

- A WebP that ends in 16 zeros is decoded once more, to see where its picture ends. A flat picture needs all of its zeros, and padding needs none. One that ends in their midst is `bad_media`.
- So is a chunk whose name is zeros, where frames or EXIF may have been.
- AV1 ends its codes with a set bit. An item that ends in zeros is decoded again with other bytes in their place, and must give the same picture.

## Test

`UnusualPicturesTest.aWebpOrAvifWhoseTailIsZerosFails`, which fails with the old modules. Of those files 3, 1, 3 and 0 still pass. A tail of under 16 zeros is not looked at, and a picture may end just where the file does.
`aFlatWebpMayEndInZerosOfItsOwn` guards the other side. None of 254 valid pictures was refused, of which 79 ended in 16 zeros or more.

## Cost

One more small read for a WebP, and a second decoding if it ends in zeros. A flat WebP that ends in zeros of its own, and is also padded with zeros within its chunk, is now refused.
We had to forge those. Of 1,548 real pictures one is newly refused, a fuzzed file with a hole of zeros.

## What was tried against it

A second reader tried 105 valid WebPs from `cwebp`, libvpx and `img2webp`, of which 36 ended in 16 zeros or more, and six from Chromium. They also tried AVIFs from three encoders, with zeros after their last unit or in one of padding.
None was refused. The damaged WebPs that still pass [are valid files](924-what-looked-like-bugs-in-media.md).
