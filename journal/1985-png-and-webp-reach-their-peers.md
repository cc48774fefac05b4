# 1985. PNG and WebP reach their peers

> Decision, [media](areas/media.md). PNG and WebP reach their peers.

## The problem

A PNG's thumbnail took 1.44 to 1.49 times the CPU of the best peer, and a WebP's 1.34. [Journal 1681](1681-vector-kernels-for-pictures.md) had found
no inflate that is fast, streams, and is in Debian.

## What changed

Times are the least CPU ms at 320 and 2,048 pixels, each beside the old module in the same run.

| Change | Gain |
|---|---|
| PNG: our own inner loop and Adler-32 inside zlib, and a Paeth filter with five steps between pixels in place of about twelve | 127 to 80, and 141 to 93. The three were not timed apart |
| WebP: our resizer takes the planes, in place of libwebp's averaging and RGB. Its reader loads 56 bits and not 24 | 163 to 146, and 217 to 193 |
| WebP: coefficients are read from a copy of the reader, in registers | 175 to 165, at 320 |
| WebP: planes are widened to the full range first, so they can stay planes on their way to JPEG | 0.85 to 0.80 of the old time, at 2,048 |

zlib keeps its states, its tables and its window. The loop hands any match that wraps, or does not fit, back to zlib's own state for matches. So it
is 60 lines, and runs to within 32 bytes of a row's end, where zlib's stops at 258.

`bench codecs --peers` now has PNG at 0.91 and 0.86 of the best peer's CPU, and WebP at 1.03 and 0.78. What is left of WebP is mostly
its arithmetic decoder, and the native build takes as long.

## What it costs

A lossy WebP of up to 17 megapixels is now held as planes, which is 24 MiB at most. Larger ones are still shrunk by libwebp.
Its thumbnails are 0.4% and 0.1% larger, and their PSNR is 0.03 dB higher and 0.01 lower. Widening the range after shrinking had made them 0.9% and 0.2%
larger, and 0.04 dB worse. Those of PNG are the same.
