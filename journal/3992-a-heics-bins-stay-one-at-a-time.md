# A HEIC's bins stay one at a time

> Decision, [media](areas/media.md).

## The problem

HEICs are over half of the guests' time in the mix of phones, and reading their residuals is two thirds of that. The generated photo has 19.6 million bins with a context. Those of 767,000 groups of coefficients are 81% of them.
Twelve public files have 3.5 to 47 million, mostly in blocks of 8 pixels and more.

## The method

The machine was a Xeon of 2.5 GHz with four times as many threads as cores, where one call varied by a half. So each variant went through the engine's translator and flags into a small program,
and all variants ran **at once on one core,** each counting its own CPU time. Two runs of the same code then agree to about 1% for a HEIC, and 4% for a JPEG.

## What was tried

Each figure is a whole thumbnail of 320 pixels, over the old code's. All gave the same bytes.

| Option | Generated | iPhones' | Verdict |
|---|---|---|---|
| No bounds checks at all, which is the most that guard pages could gain | 0.99 | 0.98, at 1,024 | Not built. JPEGs gain 3% to 4% |
| Nor any polls | 0.98 | 0.97, likewise | |
| Straight code for each order of contexts, and one look-up for the next state. A bin has 23 instructions, from about 31 | 1.03 | 1.02 | Reverted: 91659790 |
| The same, with both next states loaded ahead | 1.00 | 1.00 | Reverted: f4327f6f |
| That, with the engine tuned for Ice Lake, or for Zen 3 | 0.99, 1.00 | 0.99, 1.00 | No. The first costs a JPEG 37% |
| The flags of 16 tiles at once, in vectors | 1.02 | 1.13 | |
| The same, with contexts that stay in their lanes, and each scalar step a loop over the lanes | 0.995 | 1.04, 1.14 | Reverted: 599483ae |
| **A short escape code is one look-up** | 0.995 | 0.98 to 0.995 | Kept |

I guessed that cores which are shared would be bound by instructions. They are not: a bin is a chain of 10 cycles, and takes about 12.

| Cycles a bin, in a bare loop | |
|---|---|
| In C | 11.9 to 12.4 |
| In assembly, with 17 instructions | 11.6 |
| With a shift for each state in place of counting zeros, which makes a chain of 8: in C, and in assembly | 11.5, 10.1 |
| Two codes in turn, in assembly | 7.3 |
| In the decoder, by its profile | About 15 |

## Sixteen tiles at once

The arithmetic works. The standard's table of ranges is exactly a rounded product of two tables of 16 numbers, which byte shuffles can look up. The coding tree became a loop that can wait,
and a lane that runs out of bits is read again alone. **The flags then took 11% of the call, where they had taken about 29%.**

All of that was spent again. Handing each group to its lane and back made the rest of a large block 24% of the call, from about 18%. Sixteen canvases, their contexts and 24 pictures no longer fit the caches, which cost 9%.
A Nokia's photo of 3 MB gained 3%, and a Samsung's sparse one lost 16%. Without any cache miss the generated photo would gain a tenth (estimated), and an iPhone's nothing. It was 800 lines more.

Vectors of 256 bits would halve only the 11%. The trial was not run on AMD's cores, and had no fuzzing.

## JPEG

Skipping by 14 or 16 bits at a time, in place of 11, took 1.01 and 1.05 times as long to read the codes, without counting the larger tables' making. They leave the first cache, and leave more blocks to the slow ending.

## One coding tree

Stills and clips still have one each. They share their syntax and residuals, but one predicts on a canvas of three planes, and the other in frames of 8 or 10 bits whose Cb and Cr alternate. Joining them was not tried.
