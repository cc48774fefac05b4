# What real photos cost

> Decision, [media](areas/media.md).

These are of a37c69a0's code, in CPU ms of the native build, as single runs on a busy Zen 5 where the same call varied by up to a factor of two. The photos are samples of Immich,
pillow_heif and exif-samples. Each result is a JPEG.

| Source | 160 pixels | 1,024 | 2,048 | 2,560 |
|---|---|---|---|---|
| Four iPhones' HEICs of 12 megapixels | 61 to 121 | 61 to 114 | 75 to 135 | **249 to 348** |
| A camera's 10-bit HLG HEIC of 24 | **1,919** | 2,057 | 2,123 | 2,156 |
| Two cameras' other HEICs, which go to FFmpeg | 408, 887 | 371, 956 | 386, 988 | 380, 1,025 |
| Four phones' JPEGs | 10 to 16 | 15 to 31 | 32 to 66 | 47 to 86 |

Of the HLG photo's time at 2,048, `tone_map_pixel` had 34% and `tile_deep_row` 21%. Both are scalar, and see every pixel of the source.

## WebP and AVIF

At 2,048 pixels, two photos took 70 and 117 ms as JPEG, 384 and 312 as WebP, and 1,528 and 824 as AVIF. The encoders' own options, by Debian's `cwebp` and `avifenc` on one or two pictures:

| Option | CPU | Bytes | dB |
|---|---|---|---|
| WebP's effort 1, for 2 | 0.65 | +18% | +0.2 |
| AVIF's speed 9, for 8 | 0.32 | +10% | 0 |
| `disable-trellis-quant` | 0.85, 0.73 | +7%, 0 | +0.4, -0.1 |
| `use-intra-dct-only` | 0.86, 0.83 | +2%, 0 | 0, -0.1 |

The last two are within the noise: options that changed no byte gave 0.67 to 1.04. The first two buy CPU once with bytes on every download, so the options stay. AVIF in the sandbox
took 277 ms where Debian's build took 115, since ours has no vector kernels and is built for size. That is the gap to close.

## Text

The rule of journal 2081 takes a picture for text if over 1% of its samples are hard steps. Of twenty photos, one had 1.43%, and two more had 0.95% and 0.85%. Pages of text have 16% or more.

## The setting `intermediates`

`reuse` switched both shared computing and intermediates, so the benchmark of intermediates could be flattered by shared calls, and an operator could not have one without the other.
The new setting follows `reuse` unless it is given, so no configuration changes its meaning.

## What was built, and what each gained

These too are of the native build on the busy machine. The mean call of a mix was not measured, and neither was the sandbox.

| Change | Gain | Loss |
|---|---|---|
| A stream's own scaling lists | No real file with them was at hand. A trial took an iPhone 15 Pro's from 223 ms to 93 | None. A weight that would overflow 16 bits at its QP goes to FFmpeg |
| No loop filters for a lossy result of the usual quality, under the old limit on QP | Two iPhones' at 2,560 pixels: 251 ms to 102, and 437 to 168, as the least of three | 0.01 dB |
| Averaging tiles while they stay three times as fine as the result | Instructions at 320 pixels: 0.96 for the generated HEIC, and 0.92 for an iPhone's | 0.03 dB at 160 |
| The same, before tone mapping | The HLG photo, in single runs: 2,124 ms to 502 at 160, 1,369 to 853 at 640, and nothing at 2,048 | 50 dB beside the old result |
| No intermediate of a JPEG | Not measured. By a model, a JPEG's cost 1.15 to 1.54 times direct calls on a cold tail | A popular JPEG costs about 1.4 times what it did |

I meant to raise the limit for text to 3%, but a captioned photo under that lost 0.9 dB, so it stays at 1%. A picture that is taken for text is now decoded as a direct call decodes it, and no more finely.

Spreading the scaling lists for every tile cost an iPhone's photo 2% more instructions, so they are spread only when they change. A picture whose sides or crop do not divide by four is not averaged, since padding would bleed in.

## What to do next

1. Vectorise `tile_deep_row` and tone mapping, which are over half of a large HDR result.
2. Give WebP and AVIF the planes, as JPEG has them, and libaom vector kernels.
3. Average pictures of odd sizes too, by repeating their last samples.
4. Make a HEIC's intermediate in the invocation that first reads it. It is still a second invocation.

A first read that makes an intermediate must encode and decode it too, or its result would depend on the cache. An iPhone's HEIC at 2,048 pixels cost 0.9 to 1.6 times one at 160 in these noisy runs, before any second decoding,
so for small results 1.2 times a direct call is doubtful, even within one invocation.
