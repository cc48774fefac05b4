# Loops that stand in for assembly

> Decision, [media](areas/media.md). Can scalar C keep up with FFmpeg's assembly? Nearly, for H.264 and HEVC, with 440 lines of loops that vectorise. Not for VP9 and AV1. Superseded by [1644](1644-vector-kernels-for-ffmpeg.md).

## The problem

A frame far from its keyframe cost 2.1 to 2.6 times what ffmpeg takes on one thread, and the aim is 1.7. FFmpeg's own builds
have assembly for motion compensation, deblocking and transforms. Ours ran its C, which is written to be a clear reference.

Times are CPU ms for one call outside a cluster, the best of three, with the builds of one row run in turn on a host whose load
was between 35 and 80 on 32 cores. All clips are 1080p. The first is from an Android phone, and the others were encoded from camera footage.

## Where it went

| Codec | The largest parts |
|---|---|
| H.264 | Deblocking 29%, motion compensation 14 to 22%, arithmetic decoding about 20% |
| HEVC | The inverse transforms of 16 and 32 points 22 to 35%, edge offsets 11 to 14% |
| VP9 | Motion compensation 28%, transforms 27%, deblocking 27% |
| AV1 | The directional filter (CDEF) 35%, motion compensation 17% |

We had expected motion compensation to lead everywhere. In HEVC it was already cheap, since those loops happen to have the shape
that [the native engine vectorises](60-a-loop-is-checked-before-it-starts.md). The others branch on pixels, are unrolled by hand, or
index tables by data.

## What we did

`functions/codecs/vector/` holds about 450 lines of scalar C, written from the standards, which the recipes install where a
native build installs its assembly. Four shapes were enough:

- **Masks in place of branches,** for deblocking and edge offsets.
- **One long loop over a copied patch,** margins and all, for H.264's luma and AV1's filter. A row of 8 pixels is too short to pay
  for its bounds checks, and computing half as many pixels again is cheaper.
- **A word for each row,** for edges between columns, so that nothing is transposed. H.264's chroma packs four sums into 64 bits.
- **A plain matrix product** for HEVC's transforms. It is more arithmetic than butterflies, but skips blocks of zeros.

| Clip, and frames from the keyframe | Before | After |
|---|---|---|
| Phone, H.264, 24 | 569 | 425 |
| x264's defaults, 75 | 711 | 502 |
| x264 `veryfast`, 60 | 597 | 475 |
| HEVC, 38 | 586 | 350 |
| HEVC of 10 bits, 57 | 1,132 | 857 |
| AV1, 75 | 2,138 | 1,513 |
| VP9, 75 | 1,542 | 1,413 |

The tests require the same bytes as the native build, which runs FFmpeg's and dav1d's assembly, and so did a run over all the real
clips of [journal 89](89-a-preview-reads-before-it-decodes.md). HEIC and AVIF pictures gain too.

For VP9 we only marked the filters' coefficients `restrict`, expecting its filters to vectorise as HEVC's do. That gained
less than a tenth. Phones do not record it, so we stopped there.

## The result

`./driftwood bench frames` has ffmpeg and us take turns, and compares the medians. Each figure is one run of it.

| Clip | Our CPU over ffmpeg's |
|---|---|
| Its own H.264 and HEVC clips, in two runs | 1.10 and 1.10; 1.10 and 1.14 |
| The same later, on a quiet machine (AMD EPYC) | 1.20 and 1.18 |
| x264's defaults; x265's; x265 with 10 bits | 1.00; 1.05; 0.89 |
| The phone's H.264, in three runs | **1.77, 1.86, 1.90** |
| VP9 | **3.8** |
| AV1 | **6.1** |

The first three rows are helped by our skipping B-frames that nothing refers to, which ffmpeg decodes unless it is told not to. The
phone writes none, so its row compares the decoders themselves, and narrowly misses the aim. VP9 and AV1 miss it by far.

## What it costs

The recipes find their places in the sources by patterns, so a new version of FFmpeg may need them adjusted. They also
compile against FFmpeg 7.1 and dav1d 1.5, where we have not run them. Dropping H.264's 9, 12 and 14 bits and HEVC's 9, which no
encoder in use writes, took 400 KB from `preview`. It is still 3.3 MB, against 1.7 with H.264 alone, and compiling it to native
code takes about two and a half times as long.
