# Transparency and animation were dropped without a word

> Bug, [media](areas/media.md).

## `format=auto`

With `Accept: */*` a transparent PNG became a JPEG. The gateway chooses the format, and only the function sees the pixels.

| Option | Why not |
|---|---|
| PNG for every source that could have alpha | That includes HEIC, so phones' photos would become PNGs |
| The gateway parses the source | A second parser for each format, and a read for each request |
| Pass `auto` on, or a new argument, to every function | Released functions were promised a real format and no other argument. One that refuses would fail before each cached answer, since failures are not kept |
| **A new argument, `alpha_format`, for `thumbnail` and `preview` only** | Chosen. It is useful in plain calls too. The cost is two names in the gateway |

A module from before this change refuses the argument, and the next offer, plain JPEG, is then tried.

## WebM

Alpha is a second video whose packets are attached to those of the colours. It gets a second decoder.
libvpx gives the two their keyframes separately: at a cut in the colours, the alpha had none. So a packet counts as a keyframe only if both are.

The first version converted the whole frame to RGBA and then shrank it. Fifteen frames of 1080p took 1,003 ms natively, against 248 to 294 without alpha, so a moving
preview of ten seconds would have met the CPU limit. Premultiplying each plane row by row, and shrinking it alone, takes 504 to 563 ms.
A transparent clip with HDR or a wide gamut is mapped after it has shrunk, from 8 bits.

## HEIF

An alpha item now hangs on whichever items it names, so a grid and its tiles are treated alike. A tile without one is opaque.

## Animated PNG and AVIF

libspng knows no animation, so each frame is rewritten as a PNG of its own and drawn on a canvas. Frames are counted by walking the file, because
FFmpeg claims 2^32 - 1 of them when it writes to a pipe. My first version trusted the count, and would have taken those for stills.

An AVIF sequence is MP4's sample table. FFmpeg's demuxer reads that, but would bring every demuxer into `thumbnail` and into the SDK's library.
Our own reader has 150 lines, and describes a track as an item, so colours, rotation and alpha take the paths of a still. `thumbnail` grew by 14 KB for all of this.
A sequence is decoded with its loop filters at any size, since later frames are predicted from filtered ones.
Under AddressSanitizer, 1,099 files with random changes to their frame headers and tables gave 433 pictures and 666 clean failures.

ImageMagick 6 was the tests' first judge of the WebP, and showed a ghost in one frame. It blends frames that are marked to replace, so the test draws them itself.

## Not done

The alpha layer of HEVC, which FFmpeg 5.1 does not decode, and HEIC sequences, which no browser plays. An animation still survives only into WebP.
