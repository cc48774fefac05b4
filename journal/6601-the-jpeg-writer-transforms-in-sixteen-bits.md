# The JPEG writer transforms in 16 bits

> Decision, [media](areas/media.md).

Writing was a fifth of a JPEG's thumbnail of 2,048 pixels, and working out the resizer's filters a thirtieth. Both are the same for a HEIC. The method is that of [6600](6600-a-jpegs-lanes-keep-values-in-groups.md).

[1681](1681-vector-kernels-for-pictures.md) took 16 bits to be too coarse. That is true of the usual fast transform, whose scales differ by a factor of 25. Rotations by tangents have scales within 1.4 of each other,
and leave room for five bits of fraction in the first pass and two in the second. A block takes about 190 vector instructions, from 430.

| Change | At 2,048 pixels |
|---|---|
| That transform, a table of whole symbols by a level's byte, and coding 60 blocks after transforming them. These were timed only together, and with the escapes | 0.91 to 0.97 of the call. At 640 and 1,024, 0.95 |
| A pixel's centre is rounded to a 256th of a source pixel, and pixels of one phase share their weights | 1.06 ms to 0.41. At 1,024, 0.51 to 0.27 |

## What it loses

Ten thumbnails of four photos moved by -0.005 to +0.008 dB, and by -0.03% to +0.12% in size. One photo at qualities from 10 to 100 gained 0.004 to 0.03 dB. Squares of pure black and white at quality 100
stay above 60 dB, though one pattern that was exact is now 70 dB. The phases changed no thumbnail by over 0.001 dB.

`JpegCodecTest.theHardestEdgesDoNotOverflowTheWriter` has those squares.

## What is left

Of a profile of 33 ms at 2,048 pixels, reading the codes is 16, handing them on 3, the inverse transform 2.3, resizing 4.7, the forward transform 2 and coding 3. A symbol takes 27 instructions.
Resizing and the forward transform are bound by vectors of 128 bits. An engine that joined them into 256 would save at most 3 of the 33, and about 1% of the mean call, so it was not built.
