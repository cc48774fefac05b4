# Real files: what is met, and what stands in the way

> Decision, [media](areas/media.md).

These are of fcc7dbaf, on a Xeon with five to thirteen times as many threads as cores.

| Beside a37c69a0 | Aim | Now | Method |
|---|---|---|---|
| Guest CPU of the mean call, in the mix of phones | 0.8 | **0.81** | `bench codecs --rounds 2 --against`, once. Rows were up to 14% off. With the pictures' rows from below it is 0.82 |
| The same in the real mix | 0.6 | Not measured again. It was **0.64** | [3741](3741-our-own-decoders-for-phones-clips.md). Its pictures have since gained 2% to 9% |
| Previews of real clips, the best peer's CPU over ours | 1.5 | Not measured again. It was **1.47** to 2.6 | The same |
| Pictures, likewise | 2.5 | 2.8 to 7.3 | `bench pictures --rounds 3 --sides 320,2048`, of an iPhone's HEIC, a Pixel's JPEG and the generated JPEG |
| Their PSNR over sharp's | 0 | +0.90, +0.22, **-0.01, -0.13** dB | The last is the generated JPEG at 2,048 pixels, whose PSNR is a37c69a0's |
| Opus | Ahead | Not measured again. It was **0.89** | [3742](3742-more-kernels-for-opus.md) |
| A HEIC's first read with intermediates on, over a direct call | 1.2 | **1.30, 1.40, 1.29** | Below |
| The same of a JPEG | 1.0 | It gets no intermediate | |
| Goodput in the mix of phones | 1.5 times | Not measured here | |

Side by side on one core, as in [3992](3992-a-heics-bins-stay-one-at-a-time.md):

| Over a37c69a0 | 160 pixels | 320 | 640 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| The generated JPEG | 0.99 | 0.99 | 0.98 | 0.97 | 0.93 |
| The generated HEIC | 0.92 | 0.92 | 0.94 | 0.96 | 0.94 |
| The real-shaped JPEG | | 0.98 | | | 0.92 |
| The real-shaped HEIC | | 0.82 | | | 0.88 |

## The mean call

By the profiles, a call is 36% HEICs' residuals, 17% the rest of their decoding, 17% JPEGs' Huffman codes, 13% resizing, colours and encoding, 9% clips and 7% sound.

- A bin takes about 15 cycles, a bare loop 12, and its chain of instructions 10. A bare loop's speed for every bin would take about 4% off the mean call. Fewer instructions and 16 tiles at once both gained nothing.
- A JPEG's round of six lanes has 281 instructions, where about 190 are needed, and [2080](2080-lanes-take-their-steps-in-turn.md) found no way to shed the rest. Larger tables lost.
- Without any bounds check, pictures take 0.96 to 0.99 of their time. So guard pages were not built, and the sandbox is unchanged.
- Profile-guided compilation and vectors of 256 bits were not tried.

**So a direct call is unlikely to get much under 0.75.** What is left is not to decode.

## Intermediates

Three nodes shared three busy cores, with `reuse = off` and `intermediates = on`, and were still compiling. Each round stored new copies of the generated HEIC, and asked for the mix's five sizes in turn. The figures are all nodes' CPU ms for a call, and no output was compared.

| | Calls | Round 1 | 2 | 3 |
|---|---|---|---|---|
| `direct` | 15 | 513 | 343 | 365 |
| Each photo's first read | 15 | 667 | 481 | 471 |
| Its second | 15 | 88 | 72 | 65 |
| Zipf 0.9, of which 30% are their photos' first | 50 | 203 | 191 | 179 |

So such traffic costs 0.40 to 0.56 of direct calls.

**The intermediate is still made by a second invocation.** Results may not depend on the cache, so a first read must make the picture of 2,048 pixels and decode that again. In the guest alone that is a thumbnail of 2,048, which is
1.10 times the mean direct call, a finer encoding, and a later read of 5% to 15%. That comes to about 1.25 (estimated), so one invocation could not reach 1.2, and was not built.

An intermediate that only averages squares of four would make a first read about 1.13, but could not serve the largest size. With 30% of first reads the two are within a tenth of each other (estimated).
