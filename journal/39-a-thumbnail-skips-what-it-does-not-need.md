# A thumbnail skips what it does not need

> Decision, [media](areas/media.md). What does the sandbox cost a thumbnail? Little. A decoder that skips detail gained far more.

## The problem

Guests were most of a node's CPU time, at 1.5 to 2 times their native build. We meant to close that gap in the engine.

All times are CPU ms for one call on a busy shared host, where the same run varies by a third. So compare only figures
in one row, which were taken side by side.

## What the sandbox costs

Unsafe builds, to find the most that could be gained. Best of 7, with the new JPEG decoder below.

| | As it was | No bounds checks | Nor polls, nor call counts | C |
|---|---|---|---|---|
| Thumbnail | 36 | 40 | 36 | 25 |
| Preview | 92 | 79 | 75 | 42 |
| Opus | 228 | 169 | 125 | 110 |

Guard pages would gain a thumbnail nothing, and the mix about 5 ms. They need a signal handler beside the JVM's, and an
`mprotect` at every pause, so they were not built. Nor was SIMD: the JVM engine has none, and must resume the same module.

## The larger gain was in the algorithm

At an eighth of the size a block is its average, yet libjpeg decodes its other 63 coefficients one symbol at a time.
`jpeg_skim` only gets past them: one table look-up covers every symbol that starts in the next 13 bits. With 11, 12, 13
and 14 bits it took 22.4, 21.1, 20.7 and 21.1 ms natively. Brightness and colour are resized apart, two sums to a 64-bit
word, and only the result is converted. **The native build has the same code, so the yardstick moved too.**

| A 6 MiB photo to 320 pixels, medians | Guest | C | Ratio |
|---|---|---|---|
| libjpeg | 111 | 76 | 1.47 |
| Skimming | 39 | 30 | 1.28 |

It agrees with the old thumbnail to 50 dB. Progressive, arithmetic and unusual files, and lesser shrinks, still use libjpeg.

## Smaller steps, each from reading the machine code

- The engine checks no access that clang can prove to lie within the module's first memory. So the skimmer's tables are
  static, and a look-up has no check. With its per-block work moved to a second loop, a
  thumbnail's best on a quiet core was 25.2 ms against 21.9 in C, where it had been 30.0 against 22.0.
- Opus spent 43% in its resampler's inner product. Unrolling that changed nothing at first: strength reduction had turned
  each constant offset into an addition that may wrap, with a check of its own. Codecs are now compiled without it, and
  Opus went from 164 to 135 ms, against 98 in C.
- Codecs inline what their authors marked, which journal 11 forbade for the JIT's sake. On the JVM engine a first Opus call
  went from 1.1 to 1.5 s, and the longest preview stayed at 6 to 7 s. A leaf function is no longer counted in the call depth.
- `preview` does not deblock a frame that it shrinks twofold. In all, it went from 111 to 88 ms, and to 63 on a quiet core.
- Converting a float with one comparison instead of three gained MP3 nothing that we could measure.

In a saturated cluster on a quiet machine, `bench media --rows guest` gave 1.10 in the reference lab (33.9 ms against 30.8),
and 1.04, 1.06 and 1.13 in three smaller ones. There the native build starts a process for each call, with every core
busy. Alone on a core of the busy host, medians gave 1.18 and 1.28.

Built with sanitisers, the skimmer took 400 random small JPEGs and 1,600 damaged ones without a fault. It and libjpeg
disagreed on whether to refuse 16 of the damaged: 12 it refused, and 4 it did not. Neither notices 40% of such damage.

## What is left

Previews are at 1.7 times C, a third of it in the arithmetic decoder, and MP3 is at 1.6.
[Journal 60](60-a-loop-is-checked-before-it-starts.md) closes most of both gaps. Decoding several stretches of one
JPEG in step could hide the look-up's latency, but needs them to resynchronise, and was not tried.

NaN bits are still not canonical. That would take a test after each operation on floats, in both engines. A function that
lets them decide an effect can end as `replay_diverged`, which is a definite failure and never a second write.
