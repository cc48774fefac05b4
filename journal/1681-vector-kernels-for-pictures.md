# 1681. Vector kernels for pictures

> Decision, [media](areas/media.md). Vector kernels for pictures.

## The problem

At 2,048 pixels, half of a JPEG's thumbnail was the resizer and libjpeg's portable encoder. A profile of the native build on a HEIC of
that size had 20 ms in the resizer's pass across, 15 in the curves and 15 in turning planes to RGB.

## What each change gained

Times are the least guest CPU ms at 2,048 pixels on a busy Zen 5, each beside the step before it in the same run.

| Change | Gain |
|---|---|
| The resizer narrows 16 transposed rows at once, and planes are turned by vectors | 49.4 to 46.4 for the generated JPEG. 52.7 to 44.5 for a phone's that is upside down, and none for another. The bytes are the same |
| Our own writer | 49.1 to 37.1, and 46.4 to 35.4 for a phone's. At 1,024 pixels, 21.1 to 18.2 |
| Display P3 is converted at the resolution of the colours | A quarter of the curves and conversions, and half of the narrowing. It was not timed by itself |
| libwebp's and libspng's SSE2 kernels, through SIMDe | At 320 pixels, where little else counts, a PNG went from 156 to 140 and a WebP from 149 to 139 |

**The resizer.** A dot product for each pixel needs a sum across lanes, taps padded to eight, and a loop for each layout. With rows
transposed it needs none of those. Its pass down gained nothing, because the engine already made 256-bit vectors of the plain loop. That
pass takes 1.5 cycles for each sample of the source, against 0.6 for its multiplications and additions at 128 bits.

**The writer** transforms in 32 bits, rounds once, and visits only the coefficients that are not zero. Natively it is as fast as
libjpeg-turbo's assembly. Its files are 0.1% to 1.3% smaller, since libjpeg rounds twice and so more often away from zero. PSNR is
within 0.02 dB and SSIM within 0.0003. A transform in 16 bits would take a third of the instructions, but is too coarse for high
qualities, so it was not built.

**Colours.** A JPEG keeps one colour for four pixels. So if a transform leaves greys alone and is near to no change, it converts only
each mean of four, and their brightness follows the mean's. The first version did so at every size. On the generated HEIC, much of which
is outside sRGB, that lost 0.13 dB at 160 pixels and 0.03 at 2,048. Pictures under 2^18 pixels are therefore converted pixel by pixel.

## Inflate

Natively, 20 MB of a photograph's PNG took zlib 97 ms, ISA-L's portable C 73, and libdeflate 38. zlib-ng is not in Debian 12 or 13.
libdeflate cannot stream, so it would hold the whole file and all its pixels, where we now hold a few rows. zlib stays.

## What failed

clang 19 crashes on SIMDe 0.7's portable `_mm_madd_epi16`. `functions/codecs/sse2/` replaces that and four slow ones.
