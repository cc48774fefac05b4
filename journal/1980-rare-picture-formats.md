# 1980. Rare picture formats

> Decision, [media](areas/media.md). Rare picture formats.

## The problem

Raw files, JPEG XL, BMP and TIFFs of floats were refused. Reading them must slow neither the common call nor the first deployment.

## Choices

| Format | Kept | Not built |
|---|---|---|
| JPEG XL | libjxl 0.11 from Debian 13, only its decoder. Rows are pushed as soon as they are whole | Debian 12's 0.7, which could not decode a real HDR photo that 0.11 reads. The native build still links it. Stopping after the 1:8 picture would make small sizes much cheaper |
| Raw files | The largest preview, through our JPEG decoder. One that is smaller than the photograph serves only smaller results | Developing the sensor's data |
| BMP | Our own 200 lines. It has no library of its own, and rows that go upwards are just an orientation, so it streams | FFmpeg's decoder, which holds the file and the frame whole |
| Floats | Cut off at 0 and 1, and then like 16 bits. Without a profile they are sRGB, as ImageMagick writes them | Taking those for linear light |

## A call

CPU ms for 320 pixels, the least of three on a busy host. The times of `vips thumbnail` 8.14 include about 55 ms for starting.

| | 0.4 MP | vips | 11 MP | vips |
|---|---|---|---|---|
| JPEG XL, lossy | 21 | 74 | 557 | 452 |
| JPEG XL, lossless | 69 | 119 | 1,687 | 1,562 |
| BMP | 1.8 | 108 | 14 | 445 |
| TIFF of floats | 27 | 93 | 723 | 665 |
| DNG, of which vips was given only the JPEG | 2.3 | 66 | 10 | 99 |

Beside the module from before, in `bench codecs --against`, JPEG and HEIC at 320 and 2,048 pixels took 1.03, 1.00, 0.99 and 1.06 times as long,
and their results had the same size and quality.

## The first deployment

| | Code of `thumbnail`, KB | Of `probe` | CPU s to prepare and compile |
|---|---|---|---|
| Before | 2,987 | 842 | 230, and `probe` was not timed |
| With libjxl | 3,424 | 1,276 | 268 for `thumbnail` |
| libtiff and libjpeg without the encoders and modes that nothing called; `probe` without libjxl's pixels | 3,257 | 848 | Not timed |
| With the new options of journal 1981, and more demuxers in `probe` | 3,313 | 1,156 | 101 for `probe` |
| **`probe` shares the code of `thumbnail`** | 3,803 | 0 | 278 |

So both together have as much code as before. A cluster that deploys only `thumbnail` pays a fifth more. The last step made the edit that kept pixels out of
`probe` needless, and it was removed. A call of `probe` costs what it did. Compiling libjxl's cold files with `-Oz` and free inlining saved 24 KB, and was not kept.

## What real files showed

The tests' raw files are generated. Twelve real ones from eight makers then showed that `probe` gave the preview's bytes as the object's, and that
an old Canon's preview of half the size passed for the photograph. RAF and RW2 were added because two of them were still refused. No whole CR3 was at hand,
so that reader follows the layout of a stripped one.
