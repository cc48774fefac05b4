# Vector kernels for FFmpeg's H.264, HEVC and VP9

> Decision, [media](areas/media.md).

The sandbox's FFmpeg has no assembly. The plain loops of journal 90 could not transpose, multiply and add pairs, or saturate, and covered
no part of VP9. With WebAssembly SIMD the kernels are written directly, on eight lanes of 16 bits (`codecs/vector/lanes.h`), so one source
serves both directions of an edge, and for HEVC both 8 and 10 bits. HEVC's transform is that of our decoder of stills.

These are CPU ms on the native engine for a preview 0.7 s into the benchmark's 1080p clips, and into VP9 at 8 Mbit/s. Each pair is the least of
7 to 21 alternating runs, on a host so busy that pairs cannot be compared with each other.

| Change | H.264 | HEVC | VP9 |
|---|---|---|---|
| Transforms, deblocking, motion and offsets; a bin without look-ups; H.264's path for simple macroblocks; HEVC's coder in registers | 286 to 225 | 238 to 160 | |
| VP9's deblocking, motion and transform of 8 x 8 | | | 439 to 259 |
| HEVC's two commonest flags without branches | | Within the noise: 160 to 173, and then 179 to 169 | |
| Quick counts of zeros and unaligned words in `config.h`, and both next states loaded early | 194 to 194 | 146 to 136 | 193 to 189 |

Each build of FFmpeg takes over a minute, so the first row's parts were not timed apart. The profiles apportion it. HEVC's transform of 32
fell from 27% to 13% of a smaller whole, its deblocking of luma from 8% to 5%, and the search for edges from 6% to 2%. H.264's transforms
fell from 9% to 3%.

**We expected more of the shorter bin.** H.264's residuals stayed at about a third of its time. Every flag there decides what is read next, so
the cost is the mispredicted branch and not the chain. Entropy decoding is now 30% to 40% of all three. What is left for HEVC is to read its residuals with
`media/hevc/residual.c`, which needs FFmpeg's coder replaced as a whole.

`ClipKernelsTest` requires the bytes of Debian's FFmpeg, with its assembly, over 19 settings of the three encoders. `preview` grew by 2%.
H.264's luma between pixels keeps the loops of journal 90. Weighted prediction, intra prediction and VP9's other transforms are FFmpeg's C.

With the vector resizer and JPEG writer too, `bench codecs --rounds 3` gave these means. The native build is our code on Debian's FFmpeg with its assembly.

| | Over 9bf91d57 | Over the native build | Over the `ffmpeg` command |
|---|---|---|---|
| H.264, five times | 0.80 | 1.15, and 1.29 at worst | 0.75 |
| HEVC, five times | 0.67 | 0.98 | 0.65 |
| VP9 | 0.50 | 1.29 | 1.17 |
