# A JPEG is decoded at any number of eighths

> Decision, [media](areas/media.md). How is a JPEG fast at every size, without SIMD? Only the wanted frequencies are kept, laid out so that plain loops transform them.

## The problem

[Journal 39](39-a-thumbnail-skips-what-it-does-not-need.md) made one size fast: an eighth, which is what our own benchmark
asked for. One pixel more fell back to libjpeg without SIMD. A 12 MP photograph cost three times as much at 512 pixels as
at 500, and from 640 on sharp was cheaper than we were. We were also half a decibel behind it, and 3 dB at worst.

## The design

- **Keep the lowest N x N frequencies of each block,** for any N from 1 to 8, chosen for each plane and axis. libjpeg's
  Huffman decoder cannot stop early, so ours decodes up to the last wanted coefficient and then skips as journal 39 did.
- **Lay coefficients out by frequency, 96 blocks side by side.** The inverse transform is then a plain loop over blocks, and
  the native engine makes vector instructions of it. The module stays scalar, so the JVM engine still runs it.
- **Stay in Y, Cb and Cr from decoder to encoder,** unless a profile needs RGB. The output's colour has a quarter of the
  pixels, so this halves the resizing and removes both conversions.
- **Read progressive files ourselves.** Many of the wallpapers are progressive. One word for each block says which
  coefficients are not zero, so a refinement scan counts bits instead of visiting 63 coefficients. That replaced the
  borrowed arrays of [journal 12](12-a-progressive-jpeg-keeps-only-its-averages.md).
- **Lanczos instead of Catmull-Rom,** with a sine of our own so that both builds agree, and four rows blended at a time.

libjpeg still reads every header, decodes the rare kinds, and encodes.

| One 12 MP photograph, CPU ms in the guest, best of 9 | 320 | 500 | 512 | 640 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|
| Before | 15.3 | 17.9 | 51.9 | 55.1 | 77.5 | 155.8 |
| After | 14.1 | 18.6 | 17.5 | 18.9 | 26.2 | 49.5 |

On the JVM engine it went from 49 to 48 ms at 320 pixels, and from 291 to 182 at 1,024. [The benchmarks](2153-the-runs-that-the-manual-gave.md#bench-pictures)
compare it with sharp.

## How fine to decode

Cutting a block's frequencies off aliases at its edges, so N is chosen with a margin. This is our PSNR against a lossless
Lanczos less sharp's, over twelve photographs at nine sizes:

| Margin | Mean, dB | Worst, dB |
|---|---|---|
| None | +0.14 | -1.52 |
| 1.15 | +0.30 | -0.56 |
| 1.3 | +0.37 | -0.03 |

We took 1.125. Like sharp, it uses mere averages only when the picture shrinks at least ninefold.

## What it costs, and what is left

**A progressive photograph still has a step,** of 3 to 6 times in two real ones and about 10 in a camera's photograph that we
made progressive. Its averages have scans of their own, but any other coefficient needs all the scans, because each
refinement depends on every coefficient before it. Only making the small sizes slower would remove that step. The margin
also moved it: a progressive photograph that shrinks eight- to ninefold now takes 80 ms where it took 22, for up to
1.5 dB. sharp takes 177.

We did not write an encoder. libjpeg's, without SIMD, is the part that we would look at next, since our lead is smallest at
the largest size.

## Filler or damage

Some cameras leave bytes between the last block and the end marker. Damage leaves bytes there too, because the decoder
falls back into step having miscounted. We used to allow 64. Now we go on decoding what is left: the true end of a scan is
whole units and then padding, and filler almost never is. Without that test, three of eight files with a repeated stretch
passed as sound.
