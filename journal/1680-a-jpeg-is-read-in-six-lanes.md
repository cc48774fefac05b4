# 1680. A JPEG is read in six lanes

> Decision, [media](areas/media.md). A JPEG is read in six lanes.

## The problem

Huffman decoding was two thirds of a small thumbnail, and such thumbnails, alone or on sheets, are 62% of the reference mix's guest CPU.
The reader already passed over several symbols with one look-up. But each look-up waits for the last: a shift, a load and a shift are
7 cycles for 11 bits, and each block ends in a mispredicted branch. That made 7.5 cycles a byte on a core that can retire six
instructions in a cycle.

## The options

Times are the least guest CPU ms of nine whole thumbnails on a busy Zen 5. A is the generated photo of 6.2 MB. B and C are phone
photographs of 3.2 and 6.3 MB at quality 98, from Debian's `forensics-samples-files`.

| | A, B, C at 320 | At 1,024 | At 2,048 |
|---|---|---|---|
| One reader | 18.5, 11.3, 17.5 | 29.3, 24.1, 32.6 | 60.0, 47.4, 63.1 |
| 1. Six lanes that keep step by blocks. Full blocks and long codes go to a slow path | 12.6, 10.7, 19.4 | 22.5, 25.0, 34.9 | 62.1, 64.8, 70.8 |
| 2. Both without a branch, four lanes | 13.4, 8.3, 11.5 | | 55.2, 49.6, 61.6 |
| 3. The same, six lanes | 11.3, 7.4, 10.8 | 19.8, 19.0, 23.3 | 51.9, 47.8, 57.8 |
| **4. Three values to a load, and blocks handed on by transposing** | 10.9, 7.1, 10.5 | 19.7, 18.5, 23.1 | 51.4, 46.3, 56.4 |

Earlier prototypes timed entropy decoding alone, natively, on a photo like A. One reader took 15 ms for the averages and 33 up to
coefficient 40. Scalar lanes that each ran freely took 12 to 16, and 31. Thirty-two lanes of AVX-512 took 7.6 and 15, and the same in
Java's Vector API took 13 for the averages.

Free lanes lose because each must choose its table and notice its block's end at every step, which doubles the instructions.
**Lanes that all read one block and then wait for each other** are always at the same block of their units. The table is then a
constant, and a step is five instructions. That saves 7.6 ms of A's thumbnail, where AVX-512 saved 7.4, in plain WebAssembly that runs
on both engines and any processor. So wide operations in the translator were not built. They would need a second level of native code,
and a guest that asks what it runs on.

## The roofline

A load and three skips are 24 instructions for about 33 bits. At five instructions a cycle that is 1.2 cycles a byte if no lane ever
waited. We take about 3.8 (7.4 ms at 3.2 GHz, by subtraction): the slowest of six lanes sets the pace, one more round finds that all
stand, and a block's average and end cost 45 instructions. A kept value costs 14 instructions, so at 2,048 pixels, where most are kept,
lanes gain a tenth at best. AVX-512 would still save about 10 ms there.

## Wrong guesses

- That blocks without an end mark are rare. They are 22% of A's blocks of brightness and 31% of C's. Option 1 lost on them and on long codes.
- That interleaving the lanes' steps in the source would help. clang puts them back one lane after another, and the processor overlaps them.
- That eight lanes or an index of 13 bits would gain more. Natively, A at 320 took 10.7 and 10.1 ms against 10.0.
- That it was right once three photos matched. A comparison with one reader over random samplings, qualities, restart intervals and
  damage, under AddressSanitizer, found two faults in its first 700 cases: a block that wrapped around onto a lane's first, and units
  read from filler that outlived a restart marker. Since then only the wording of some errors has differed.

## What it costs

A chunk of 256 KiB in place of 10, and 100 KiB of tables, all zeroed afterwards. A function that moves in the middle of a photo
carries them. Progressive files still have one reader.
