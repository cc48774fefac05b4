# Peers, codecs and decoding once on a quiet machine

> Decision, [testing](areas/testing.md).

The machines were as in [2150](2150-overload-on-a-quiet-machine.md), and the lab had `--short --seed 9101`. No output was wrong.

## Thumbnails against sharp and nginx, at 9fb9df49

`bench peers --warm-up 90 --measure 10`, and `bench peers --mix phones --rows unshaped --warm-up 75 --measure 12`. The compilers still took 3% to 11% of our CPU.

| A second, in three rounds | Driftwood | sharp | Ratios | CPU ms a call, in the last |
|---|---|---|---|---|
| Unshaped | 492, 457, 516 | 233, 239, 259 | **2.12, 1.91, 1.99**, where the aim is 2.5 | 41 and 94 |
| 250 Mbit/s | 480, 445, 477 | 85, 75, 64 | 5.6, 5.9, 7.5 | 44 and 102 |
| Phones, unshaped | 182, 227, 194 | 57, 54, 54 | 3.18, 4.24, 3.62 | 121 and 448 |

Our thumbnails had 40.4 dB in 9,468 bytes, and sharp's 39.1 dB in 9,528. HEIC went to Debian's vips 8.14.

## Codecs, at 9fb9df49

`bench codecs --peers --rounds 3`, with vips 8.18.2 and FFmpeg 8.1.1. This is before the JPEG's lanes were read in turn, and before the MP3 kernels.

| CPU ms | Ours | Native | The best peer |
|---|---|---|---|
| The mean call of the two mixes | 32.8, 84.2 | 32.5, 76.8 | |
| JPEG at 160, 320, 640, 1,024 and 2,048 | 21, 15, 22, 24, 47 | 15, 15, 21, 23, 46 | 51, 63, 78, 96, 144 |
| HEIC, the same | 145, 149, 151, 168, 171 | 138, 137, 140, 151, 171 | 923, 909, 994, 946, 1,085 |
| H.264 at five times | 52, 136, 165, 263, 295 | 50, 95, 128, 216, 228 | 90, 146, 206, 286, 366 |
| HEVC, the same | 84, 147, 173, 249, 265 | 88, 134, 156, 203, 236 | 128, 198, 261, 328, 410 |
| FLAC, WAV and AAC to Opus | 90, 76, 92 | 101, 93, 98 | 131, 115, 157 |
| The same to MP3 | 145, 130, 153 | 123, 119, 133 | 160, 147, 204 |
| PNG at 320 and 2,048, and writing one | 83, 104, 139 | 129, 159, 122 | 119, 136, 149 |
| WebP, the same | 167, 185, 71 | 178, 267, 57 | 189, 307, 130 |
| AVIF, the same | 295, 400, 230 | 202, 237, 101 | 573, 587, 177 |
| VP9 and AV1 | 252, 157 | 196, 120 | 208, 135 |

## Decoding once, at ddef4dc8

`bench media --mix phones --rows once --warm-up 60 --probes 3` held 159 a second, or **6.6 a core** where the aim is 20. It saturated at 194, and the compilers took 4% to 17%.
A photo that is read once cost 296 ms against 211 and 182 for a direct one: **1.51** times, where the aim is 1.3.

**The command then exited with 1, because some calls had shared work,** so the rate is from its log and may be too high. Our guess is that calls for a popular clip or sound differ only in their
live state, which has 241 values and goes round. That is not mended. [1903](1903-a-photo-is-decoded-once.md) has 12.7 a core, in another lab on another processor.

## Jobs: no figure

`bench jobs` refused twice, since its photos would have taken over a third of the free disk: 29 GiB with `--measure 6 --median-size 3m`, and 28 GiB with `--measure 5 --median-size 2m`.
We had guessed that smaller photos need less disk. But the cluster shrinks more of them, so it is `--measure` that must fall.
