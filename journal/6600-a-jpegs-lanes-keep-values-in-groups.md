# A JPEG's lanes keep their values in groups

> Decision, [media](areas/media.md).

JPEGs are a quarter of the guests' time in the mix of phones, and most photos on a sheet. Their Huffman codes were 80% of a small thumbnail and half of a large one.
In the machine code of [the lanes](2080-lanes-take-their-steps-in-turn.md), a lane had three live values, so a fifth of a round was spills. A kept value took 16 instructions.

## The method

Each variant went through preparing, the translator and the engine's flags, and all took turns in one JVM, on a Zen 5 whose cores were shared. A figure is the median of 11 to 41 ratios of whole thumbnails' guest CPU,
over the old code's in the same round. They repeat to about 0.03. A is the generated photo of 6.2 MB, and R the real-shaped one. B is a photograph of Debian's `lomiri-wallpapers-20.04` as it is, at quality 92 and 4:2:2.
E is one of `mate-backgrounds` that was encoded again at 95 with restart markers, and has 3.9 bits a pixel.

| Option | A, R, B, E at 160 or 320 | At 2,048 | Verdict |
|---|---|---|---|
| 1. A word stands still during a round, and the state is its shift. One look-up of 11 bits gives up to eight coefficients as a vector | 0.93, 0.95, 0.94, **1.06** | 0.82, 0.85, 0.83, 0.99 | Values of 25 bits no longer fitted the word, and went the slow way |
| **2. The same with groups of 10 bits** (measured with skips of 12, which gained nothing) | 0.97, 0.96, 0.97, 1.02 | 0.80, 0.84, 0.83, 0.96 | Kept |
| 1, with a single symbol as the second step | 0.97, 0.95, 0.93, 1.25 | 0.78, 0.87, 0.85, 1.01 | |
| 1, with five lanes | 1.02, 1.04, 1.03, 1.06 | 0.87, 0.88, 0.89, 1.09 | |
| 1, with eight | 1.36, 1.46, 1.41, 1.60 | 0.90, 0.87, 0.86, 1.08 | The engine's clang makes vectors of them. Forbidden to, it gives 0.92, 0.95, 0.96, 1.09 |
| The long index as a maximum, over 2 | 0.97 to 1.03 | 1.00 to 1.02 | As many instructions as before |
| A byte's address kept apart from the state, over 2 | 1.04 to 1.08 | 1.01 to 1.05 | It needs fewer instructions on paper, and clang made 25 more |
| Handing on with all bounds checks before the loop | | 3.15 ms to 3.01 | Within the noise |

The losers were a few lines each, and were not committed. Finding escapes 64 bytes at a time, in a loop that stays with an escaped zero, took their share from about 0.95 ms to 0.7.

Over 400 random qualities, samplings, tables, restart intervals, sizes and damages, the native build gave the old one's pixels or its error, word for word.

## The roofline

A round of skips has 243 instructions, from 281. These cores retire 3.7 plain instructions a cycle while their other threads are busy, so it needs 66 cycles, and takes about 85. Its chain is 53.
A block takes 5.7 rounds where a lane needs 4.1. Finishing the last lane alone would save a ninth of the instructions, and spend most of that on finding it (estimated). So a small thumbnail is within
1.3 times what this design allows, and every code must be passed, since nothing else says where the next block begins.

I expected 30% from the fewer registers, and got 5%.

## Together, and what it costs

These are three runs of 31 rounds with the shipped module and [the new writer](6601-the-jpeg-writer-transforms-in-sixteen-bits.md), over the module from before both.

| | 160 pixels | 320 | 640 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| A | 0.92 to 1.01 | 0.93 to 0.99 | 0.86 to 0.91 | 0.83 to 0.88 | 0.78 to 0.79 |
| R | 0.93 to 0.95 | 0.91 to 0.92 | 0.85 to 0.87 | 0.82 to 0.85 | 0.76 |
| A photograph that was not used for tuning | | 0.89 to 0.97 | | | 0.81 to 0.83 |

So the mean JPEG takes about 0.86 of its time in the mix of phones, and 0.83 in the real mix. With sound, that is about 4% of the mean call (estimated).
One run of `bench codecs --against`, which takes the least of nine and ran beside compilers, agreed from 640 pixels on. It gave **0.94 to 1.21** below that, and **1.04** for a sheet.

In one run on busy cores, the JVM engine took 1.16 times as long at 320 pixels, and 0.95 at 2,048.
