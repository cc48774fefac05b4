# Vector kernels for AV1, and fuzzing all the clips' kernels

> Decision, [media](areas/media.md).

A preview of AV1 cost 3.7 times the best peer. dav1d's plain C had only one loop of ours. Two encoders gave quite different profiles, so we used both:

| Share of the guest's time before | libaom in real time | SVT-AV1, a real clip | Now |
|---|---|---|---|
| Loop filter | 23% | | VP9's kernel with other lengths, two units of four pixels at once |
| Motion | 18% | 17% | Strips of eight, with the rows in registers |
| Symbols | 13% | 2% | One of four, without branches |
| Transforms | 10% | 35% | dav1d's own code, compiled with four numbers for one. Rows of zeros are passed over |
| Finding and preparing for the directional filter | 3% | 17% | Vectors |

| CPU ms for a frame 0.7 s into 1080p | Before | After | Our C on Debian's dav1d, with assembly | The `ffmpeg` command |
|---|---|---|---|---|
| libaom | 300 | 159 | 99 | 160 |
| SVT-AV1 | 622 | 303 | 119 | 170 |

The first two columns are the least of five alternating runs, and the third is one run. The five kernels were built together, so the table of shares is all that apportions the gain.
Motion and the loop filter cover only 8 bits. With dav1d 1.5 the recipe builds, but its edit for the transforms finds nothing to replace.

**Fuzzing.** No kernel for clips had been fuzzed. We encoded 239 clips with random sizes, contents, depths and settings of x264, x265, libvpx and libaom, and the sandbox gave the bytes of Debian's assembly for
all. We then changed one to eight bytes in 4,000 copies of those and of the newly read formats, and ran `preview`, `stream` and `transcode` on the native engine. None trapped or ran out of time. Three copied segments failed as
`encoder_failed`, and are now `bad_media`. This finds no stray access that stays inside the guest's memory. `ClipKernelsTest` keeps a small seeded part of it.
