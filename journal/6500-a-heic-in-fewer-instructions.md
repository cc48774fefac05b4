# A HEIC in fewer instructions

> Decision, [media](areas/media.md).

## The problem

On 240 machines, HEICs and the sheets that hold them were over half of the guests' time. Those cores share their pipeline with a busy sibling, so instructions
count there, and [the last attempt](3992-a-heics-bins-stay-one-at-a-time.md) had looked at the chain of a bin alone.

## The method

The machine has no counters. So the decoder went through the node's own rewriting and engine, and the library ran under callgrind, which counts exactly. Times are of whole thumbnails of 320 pixels
in the engine, on a busy Zen 5, with all variants at once on one core, as the median ratio of 7 to 15 rounds. Two copies of one module differed by up to 2%. Every variant gave the same bytes.

## The limit

The generated photo has 18.5 million bins with a context: 11.0 say which coefficients are significant, 5.0 are flags of levels, and the rest are of positions and the coding tree. They come in 774,000 groups.

| Part | The least | It took |
|---|---|---|
| The bins' chain, at 8 cycles each | 148 million cycles | The whole decoder: 380 million on a quiet core |
| Their instructions, at 20 each | 370 million | Residuals: 939 million. The whole decoder: 1,317 |
| Transforms, by leaving them out | | 7% of the time, and 16% to 20% of a phone's photo |
| Prediction, likewise | | 9%, and 8% to 13% |
| Placing and scaling the levels, likewise | | 3% |

In a bare loop a bin takes 8.0 cycles, but **12.8 if a loop has just stored its context.** The processor forwards a store at no cost only to a load that always follows it. That is why the earlier trials saw no such cost.

## What each change gained

Each row is over the one before it. Instructions are in millions.

| Change | Time: generated, an iPhone's | Instructions: generated, an iPhone's |
|---|---|---|
| Before | | 1,317, 590 |
| Contexts that repeat stay in registers, and one refill serves a group's levels | 0.95, 0.96 | |
| The coding tree has functions for each size, and stores only what it changes | 0.97, 0.98 | |
| The first pass of a transform ends, for each strip, where its coefficients do | 1.00, 0.99 | |
| A multiplication gives up to 22 bypassed bins, in place of the division | 0.995, 0.99 | 1,227, 551 for these four |
| Straight code for a group's flags, a bin appended by one addition, and tables for scaling | 1.01, 0.99 | 1,130, 510 |
| A table of probable modes, columns gathered into lanes, and both planes of chroma in one call | 0.99, 0.99 | 1,076, 488 |

Together they leave 0.82 of the generated photo's instructions, 0.83 of an iPhone's and 0.82 of the real-shaped one's. **The time gains less, and varies from process to process:** the generated photo took 0.90, 0.93 and 0.97 in three runs.
In the worst of those, the real-shaped one took 0.95, and seven phones' photos 0.94 to 0.96. Three of the seven had not been looked at. Zen 4 was not at hand, so what the instructions are worth there is unknown.

Clips of HEVC share the reader. The generated one has 0.87 of its instructions and 0.94 of its time, an iPhone's 0.94 and 0.96, and three other phones' took 0.96, 0.98 and 1.03 of theirs.

One run of `bench codecs --rounds 5 --against`, beside the full test suite, has these changes and those to the resizer and the JPEG writer:

| Over the code before both | 160 pixels | 320 | 640 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| The generated HEIC | 0.99 | 0.91 | 0.92 | 0.94 | 0.80 |
| The real-shaped one | | 0.90 | | | 0.89 |

Previews of H.264, of HEVC and of real-shaped H.264 each took 0.95.

Old and new code gave the same verdict, and the same checksum of pixels if they gave any, for 1,200 damaged tiles of six photos and for 120 damaged clips. On the JVM engine an iPhone's photo took 1.01 to 1.31 times as long, in three single calls on a busy core.

## What failed

| Trial | Result |
|---|---|
| A chain of 6 cycles: the next quarter by a rotation, and the next range's junk bits left in place until after the comparison | 6.5 cycles in a bare loop, but 30 instructions. 1.08 in the decoder |
| One look-up for a context's successor | 1.04, and more instructions, since the comparison is then made three times |
| Placing a group's levels behind the next group's flags, or two flags before the branch on the pattern | 1.00 each |
| A function of its own for blocks of 8, or straight code for each pattern | 1.00 each |
| A function for a group's flags and one for its levels | 1.02, and 8% more instructions |
| All flags inlined | 0.99, and 3% fewer instructions. But that function has 12 KB, and the JVM engine then did not finish in 100 s what had taken 5. It copes with 9.5 KB |

The losers were not committed.

## What stands in the way

The aim was a quarter. A flag now has 21 instructions where one context serves a run, and 28 elsewhere. A group has about 250 more for its signs, escape codes, scaling and place, and by our estimate three branches that cannot be predicted.
Intra prediction needs the exact right column and bottom row of every block, and the column needs the whole first pass of its transform, so a reduced output would save about 6% of a phone's photo (estimated). It was not built.
