# 2080. A JPEG's lanes take their steps in turn

> Decision, [media](areas/media.md). A JPEG's lanes take their steps in turn.

Thumbnails and sheets of JPEGs are 64% of the reference mix's guest CPU. A profile of the translated code put three quarters of a small one in
[the six lanes](1680-a-jpeg-is-read-in-six-lanes.md). Their loop had no bounds check, and its check of the deadline was 3 of 200 instructions.

Times are the least guest ms of 31 to 41 alternating runs at 320 pixels, on a busy Zen 5, as a share of the old code's in the same run. A is the generated
photo, which took about 10.8 ms. B and C are the phones' photographs of journal 1680, at 6.5 and 10. The bytes of the results did not change.

| Option | A | B | C |
|---|---|---|---|
| 1. Four skips to a load, and a table that ends any block, full or not, by one look-up | 0.96 | 1.08 | 1.02 |
| 2. And the lanes' steps in turn in the machine code | 0.87 | 0.97 | 0.94 |
| 3. And indexes of 11 and 9 bits in place of 12 and 10 | 0.84 | 0.95 | 0.93 |
| 3, with five lanes and the larger indexes | 0.91 | 1.01 | 0.97 |
| 2, storing every state and finding the last good one with vectors: six lanes, and eight | 0.92, 0.87 | 1.06, 0.99 | 0.98, 0.95 |
| 2, with a word that stands still too, which needs fewer registers | 0.99 | 1.11 | 1.11 |
| 2, with four lanes, of which the engine's compiler made vectors | 1.24 | 1.33 | 1.34 |
| **4. As 3, with kept values in turn too, colour tried by the ending first, and averages added up without tables** | 0.84 | 0.95 | 0.94 |
| The same at 1,024 pixels, where 3 had 0.91, 0.98 and 0.93 | 0.85 | 0.92 | 0.92 |

The three parts of 4 were not timed apart. Writing a block's only sample straight to its row then gained 2% more. The losers were a few lines each, and were not committed.

## Wrong guesses

- That fewer instructions would be faster. I counted over a third fewer in option 1, and it gained nothing. A lane's round is a chain of 45 cycles, and with one lane
  after another the processor seems to have room for only three. Journal 1680 took it that it overlaps them all.
- That the engine had turned a select into a branch, which cost 13% to 32%. It was the guest's own compiler, given a choice between two loads.
- That looking for escapes in 64 bytes at a time would beat 32. Its share stayed the same.

## The roofline

For A, from the profile's shares of a quiet run, at an assumed 3.2 GHz and six instructions a cycle. This machine has no counters.

| Cycles a byte | Now | Roofline |
|---|---|---|
| Skipping the values of brightness | 2.2 | 2.0 for its 281 instructions a round, and 1.0 if nothing were spilled and no lane waited |
| Averages, ends of blocks, and colour | 1.0 | 0.6 |
| Removing escapes | 0.3 | 0.1 |

A block takes 5.7 rounds, of which a lane needs about 4.1. Six lanes want 18 registers. So little is left for scalar code, and the reference mix's aim of 0.55 is
not reached: this takes about a tenth off its guest CPU. In previews, the residuals' arithmetic code is 61% of a keyframe of H.264, 33% of half a second of it, and 38% of HEVC.

Under AddressSanitizer, 249 random samplings, qualities, tables, restart intervals and damages gave the old code's bytes or its error code.
