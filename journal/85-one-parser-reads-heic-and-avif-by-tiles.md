# One parser reads HEIC and AVIF, a row of tiles at a time

> Decision, [media](areas/media.md). How is a phone's HEIC read, and what do all these formats cost? Tile by tile, with a parser of our own. The module is five times as large.

## The problem

Phones write HEIC: a grid of 48 HEVC pictures of 512 x 512, with a rotation and a profile, in a container that AVIF shares.
FFmpeg decodes HEVC, but Debian 12's does not read that container. We prefer a library's parser to our own, and use one for
every other format.

| Option | Verdict |
|---|---|
| libheif 1.15 | Not built. It has no call for one tile, so it assembles and converts the whole picture before we could shrink it. In `vips thumbnail` of an iPhone photograph, libheif itself takes 16% of the CPU time and the kernel 21%, beside 47% for the decoder. It is also C++, which no function links yet |
| libavif, for AVIF alone | Not built. Its reader and its writer share one table of codecs, so `contact_sheet` and `probe` would link the AV1 encoder too, and HEIC would still need a parser |
| **Our own reader of the index, for both** | 350 lines. Every read of it is checked against its box. Tiles go to FFmpeg or dav1d one at a time, and their planes straight to the resizer |

A picture that shrinks at least threefold is decoded without its loop filters. That and the absence of any full-size RGB
picture are why scalar code beats a native stack with SIMD: see `bench pictures` in [the benchmarks](../docs/benchmarks.md).
We do not use the thumbnail that a phone embeds, since an editor may leave a stale one.

No encoder in Debian 12 writes a HEIC grid, so the tests join one from `heif-enc`'s tiles, and have libheif read it too.

## What real files found

We ran 1,053 files from the test folders of Debian's source packages for exiv2, Pillow, libheif, libavif, libtiff and giflib,
with wallpapers and `forensics-samples-files`, and then 2,200 mutations of them under the address and undefined-behaviour
sanitisers. The sanitisers found nothing. sharp read six files that we refused. We now read one, two are TIFFs with
sample sizes that libtiff's RGBA interface lacks, and three are damaged or have no palette.

**One file trapped only in WebAssembly.** dav1d's restoration filter keeps more on the stack than the SDK's 256 KiB. The native
build has 8 MiB, and our tests' encoder ran too fast to use that filter, so neither could show it. Most AVIF files from
a patient encoder would have failed. Functions that link dav1d now have 1 MiB.

**Damage inside a frame went unnoticed.** Any bits are valid to an arithmetic decoder, and neither FFmpeg nor dav1d checks
where they end. The recipes now add that check. Of 80 garbled HEICs, 68 came out as pictures, and now none does. Of 80
garbled AVIFs it was 75, and is now 7 to 12.

## The price is the module's size

The contract puts every format in one function, so `thumbnail` went from 0.8 MB to 4 MB, and the native engine needs about
four minutes of CPU time to compile it, once for a cluster.

A first `demo`, with nothing cached, took 24 minutes of CPU time, and 6 min 22 s on eight cores that others were using too.
Five of those minutes went on compiling the seven functions. On a fresh, quiet machine of 32 cores, at 6523866, it took 3 min 51 s and
35 minutes of CPU time, including what the launcher had to install. That is one run, and the aim is five minutes.

| Tried | Result |
|---|---|
| libaom's build for real time only | 18% smaller as an archive, but it lacks the mode for still pictures. Not used |
| Telling libaom's compiler that every frame is a keyframe | 28% less code, and the same bytes for 946 pictures at random sizes and qualities. Kept. Our first list of dead functions had a live one, and trapped at once |
| `-O1` in the native engine | A third less compile time, but it vectorises nothing. Not used |
| Looking for a few costly functions | There are none: the worst 25 of 7,456 take about a tenth of the time |

Asyncify makes the code 40% larger, because any call through a pointer may pause. The codecs behind those pointers never do.
A way for a module to say so is the largest gain left.
