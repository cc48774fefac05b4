# Our own decoders for phones' clips

## The problem

On real clips a preview was no faster than the `ffmpeg` command, and the aim was 1.5 times. In the native engine, FFmpeg's decoders with our
kernels (entry 1644) took 1.1 to 1.6 times as long as Debian's build with its assembly. So they had to become over twice as fast.

Their profiles were flat. Reading residuals was 15% to 42%, and no other function but HEVC's interpolation had 8%. The rest was FFmpeg's generality: caches
that are filled for each macroblock, motion written for every 4 x 4 pixels of the frame, a call through a pointer for each block, and a stride in a
variable, which makes the engine check each row of a block.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Skip HEVC's unneeded frames before FFmpeg sees them | 0.53 to 0.71 on iPhones' clips in a trial, and none on Android's | Part of the choice |
| Our residual reader inside FFmpeg | At most a fifth, by the profiles. Not built | It needs FFmpeg's coder replaced by `sed`, in two versions of FFmpeg |
| No loop filters | Earlier measured to drift by 1.4 dB | No |
| **Our own decoders for what phones write, and FFmpeg for the rest** | Below | Chosen. It is 4,000 lines |

## The design

- **Headers first.** One pass finds each frame's lists. Only frames that a wanted one depends on get pixels, and each is given up after its last user.
  Whatever is unsupported shows in that pass, before any work is done.
- **Every frame has the same stride,** with narrow frames side by side. A block's rows are then constant offsets, and the engine checks them once.
- **Cb and Cr alternate,** so one vector does both.
- **Any doubt goes to FFmpeg,** which starts again from the keyframe: damage, a parameter set that changes, start codes, interlacing, CAVLC, temporal direct
  motion, weights in HEVC, slices that begin within a row, H.264 from a frame that is not IDR, and over 4,096 pixels of width.
- HEVC shares its headers, arithmetic decoder, residual reader and transform with the decoder of stills.

## What each step gained

These are of the decoders alone, in the native engine, on 8 to 17 frames of which all were wanted. The machine ran two to three times as many threads as it
has cores, so a ratio is good to about 5%. The first two rows are the least of two runs, and the others the median of 7 to 11 alternating pairs.

| Step | H.264: Android's 1080p, its 4K, the generated clip | HEVC: an iPhone's, Android's HLG, the generated clip |
|---|---|---|
| Before, as a speed over Debian's libavcodec | 0.66, 0.64, 0.65 | 0.77, 0.81, 0.88 |
| The first version of our own, likewise | 1.30, 1.48, 1.27 | 1.69, 1.56, 1.39 |
| H.264's flags read by a machine of nodes, over that | 1.06, 1.02 | |
| Reading rows ahead into the cache, over that | 1.08, 1.05 | 1.11, 1.09. Of the references alone: 1.09, 1.08 |
| Straight code for each size of transform | | 1.04, 1.00, 1.06 to 1.12 |
| Shorter functions, for the JVM engine | 0.99 | 0.96 to 1.00 |

## What went wrong

- **The JVM engine took 2.5 to 3.3 times as long as with FFmpeg,** and `ChangingSizesTest` ran out of CPU time. C1 gives up on a method of over about 25 KB of
  bytecode, which then stays interpreted. With the functions split, a small clip takes 420 ms where it took 650 (H.264), and 570 as before (HEVC).
- **FFmpeg is wrong with blocks of 16 and sample offsets.** Two of 77 random clips differed in a few samples of chroma. libde265 gives our bytes, and FFmpeg 5.1 and 9.0 do
  not. `ClipFramesTest` leaves that combination out, so only those two clips have checked it.
- x265 can hang with sample offsets and no deblocking.

## How it is checked

`ClipFramesTest` compares 80 clips of random settings with FFmpeg, from every keyframe, with all frames wanted and with single ones. It also decodes 3,200 seeded
mutations under the sanitizers. `ClipKernelsTest` requires the same PNG from our decoder and from FFmpeg's, through the function.

Outside the suite, the first nine frames of 19 public clips from phones and editors were FFmpeg's, and three were declined. Only one of those has tiles, several slices or
predicted reference sets in HEVC, which x265 cannot write. **No clip at hand had changed lists, uneven tiles or `cabac_init_flag` in HEVC.** A mistake in the last two would make the
slice end in the wrong place, and so go to FFmpeg.

A damaged frame that the wanted one does not depend on no longer fails the preview.
