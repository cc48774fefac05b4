# Our own decoders for phones' clips

> Decision, [media](areas/media.md).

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

## The whole function

`bench codecs --rounds 3 --peers --against` a37c69a0, on the same busy machine. Each figure is guest CPU in ms, as the mean over five times or sizes of the least of
three alternating runs. Rows whose code had not changed came out between 0.87 and 1.10. This was one run of the command, and no cluster ran.

| Job | Now | a37c69a0 | Ratio | The `ffmpeg` command over ours, and its worst row |
|---|---|---|---|---|
| H.264 of the mix of phones | 117 | 325 | 0.36 | 2.6, 1.8 |
| Its HEVC | 120 | 330 | 0.36 | 3.4, 2.3 |
| Real-shaped H.264 | 244 | 577 | 0.42 | **1.47, 1.35** |
| The same in 4K | 623 | 1,674 | 0.37 | 1.6, 1.5 |
| HLG, at 30 and at 60 frames a second | 220, 384 | 545, 878 | 0.40, 0.44 | 2.6, 2.2 and 2.3, 2.2 |
| HLG in 4K, and without B-frames | 914, 369 | 2,296, 789 | 0.40, 0.47 | 2.5, 2.3 and 1.7, 1.7 |
| **The mean call of the mix of phones** | 113 | 140 | **0.81,** for an aim of 0.8 | |
| **That of the real mix** | 90 | 140 | **0.64,** for an aim of 0.6 | |

The real mix's rows have one HEIC, of 0.4 bits a pixel. A usual one costs more, and has gained less, so that ratio is kind.

Five public clips were kept unseen until the end, three of them in 4K. They took 0.21 to 0.40 of a37c69a0's time, with the same bytes. Four were timed beside the quicker of FFmpeg 5.1 and 9.0,
which took 1.7, 1.9, 2.4 and 6.6 times as long as we did. Of five clips that had been seen, the worst was an Android phone's H.264, at 0.58.

Two more changes are in those figures, and were not timed by themselves. Averaging and tone mapping work on vectors, and are now 6% of an iPhone's preview. And an MP4 without B-frames is no longer
read for 16 frames past the wanted one: a frame just after a keyframe in 4K took 1.6 MB where it took 4.5. Stopping by the times of decoding would serve clips with B-frames too, but
FFmpeg leaves the last two offsets of an index out of its shift, and `EditedClipsTest` then got the wrong frame. Unneeded frames before the wanted one are still read, since only their headers tell.

## What stands in the way

- **H.264 is half arithmetic decoding.** A flag takes 42 instructions and a chain of about 11 cycles, of which 10 are the decoder's own. No other part has over a tenth.
- HEVC's interpolation is 30% of an iPhone's clip, and is bound by vectors of 128 bits.
- **HEIC is now about half of the mix of phones,** and 57% of an intra picture is the residual reader, whose loop has 33 instructions and no branch that depends on a bin.
  The clips' decoder has the loop filters and 10 bits, so it could take the HEICs that still go to FFmpeg.

## What went wrong

- **The JVM engine took 2.5 to 3.3 times as long as with FFmpeg,** and `ChangingSizesTest` ran out of CPU time. C1 gives up on a method of over about 25 KB of
  bytecode, which then stays interpreted. With the functions split, a small clip takes 420 ms where it took 650 (H.264), and 570 as before (HEVC).
- **FFmpeg is wrong with blocks of 16 and sample offsets.** Two of 77 random clips differed in a few samples of chroma. libde265 gives our bytes, and FFmpeg 5.1 and 9.0 do
  not. `ClipFramesTest` leaves that combination out, so only those two clips have checked it.
- The new static tables moved the C library's variables, and `transcode`'s continuation grew to 33,650 bytes, over its test's 32 KiB. Its module now has the layout of entry 3590.
- x265 can hang with sample offsets and no deblocking.

## How it is checked

`ClipFramesTest` compares 80 clips of random settings with FFmpeg, from every keyframe, with all frames wanted and with single ones. It also decodes 3,200 seeded
mutations under the sanitizers. `ClipKernelsTest` requires the same PNG from our decoder and from FFmpeg's, through the function.

Outside the suite, the first nine frames of 19 public clips from phones and editors were FFmpeg's, and three were declined. Only one of those has tiles, several slices or
predicted reference sets in HEVC, which x265 cannot write. **No clip at hand had changed lists, uneven tiles or `cabac_init_flag` in HEVC.** A mistake in the last two would make the
slice end in the wrong place, and so go to FFmpeg.

A damaged frame that the wanted one does not depend on no longer fails the preview.
