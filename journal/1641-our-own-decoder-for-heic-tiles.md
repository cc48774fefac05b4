# Our own decoder for HEIC tiles

> Decision, [media](areas/media.md).

## The problem

HEIC was 72% of the guests' CPU time in the mix of phones. FFmpeg's parsing of residuals was 56% of that, and it has no assembly
for it, so even a native FFmpeg needs about 400 ms for the benchmark's photo of 2.7 MB.

That photo has 19.6 million bins with a context, and 7 million bypassed ones. A bin's range depends on the bin before it through
eight instructions of one cycle each. At 3.45 GHz the roofline is therefore 45 ms, or 58 cycles a byte.

## The design

`functions/media/hevc/` takes what the nine phones' files that we had all hold: one intra slice of 8 bits and 4:2:0. It has one way
to fail, which is to hand the tile to FFmpeg. So it needs no messages, and can never refuse a file that was read before.

- A context holds its four ranges, a bin has no branch, and one division gives 48 bypassed bins.
- A group's 16 coefficients are placed, signed and scaled by vector instructions, from masks.
- A coding tree block is rebuilt on a static canvas with a constant stride. Masked offsets into static memory need no bounds check.
- All 33 angles of a block of 4 or 8 pixels are the same instructions with different tables.
- There is no scalar twin. SIMD reached the runtime before this was written, and the native build compiles the same intrinsics.

## How it was checked

`functions/checks/hevc_still.c` compares it with FFmpeg under the address and undefined-behaviour sanitizers, and mutates its input.
Pixels and colours were equal for 1,137 tiles of the benchmark's photo and of nine real ones, from iPhones, Samsungs and a Xiaomi, of 6
to 200 megapixels. They were also equal for 200 stills from x265 at random settings and sizes. A camera's 10 bits went to FFmpeg.
80,000 mutations of those stills raised nothing in either sanitizer.

## What each change gained

These are CPU ms for decoding alone, on the native engine, as the least of 11 to 15 alternating runs on a busy AMD EPYC (Zen 5,
3.45 GHz). Differences under 5% are noise. The first figure is the benchmark's photo, and the second an iPhone's.

| Change | ms | Verdict |
|---|---|---|
| A prototype with a loop over coefficients and a picture-sized buffer, built natively | 139, 62 | |
| The design above | 114 to 124, 51 to 56 | |
| Load both next contexts before the bin is known | 155, 66 | **Worse,** though natively it gained 11%: the engine's clang turned the selects back into branches |
| The same, with `-x86-cmov-converter=false` in the engine | 103, 49 | Kept. The flag alone changed neither this nor a JPEG |
| Refill before a bin and not after it | 102, 46 | Kept, since it costs nothing |
| Refill once for a run of bins, and decline a tile whose run lacked bits | 102, 46 | Dropped. We had blamed the spilled registers that we saw |
| Unroll each pattern of contexts, with all three in registers | No gain | Dropped. This processor forwards a store to a load at no cost |
| Forward a repeated context by a select | No gain | Dropped, likewise |
| Find the next quarter of the range by a rotation, one cycle sooner | No gain | Dropped. A bare loop gained 14% with its context in a register, and nothing with it in memory |

A bare loop of bins takes 8.4 cycles each, or 48 ms for this photo. Reading residuals takes about 72 ms, which is 92 cycles a byte. The rest
of it is about 80 cycles for each group of coefficients (estimated): a division, the escape codes, and the ends of loops that cannot be predicted.

Interleaving two tiles was not built. Only the flags of significance have a fixed count that two tiles could share, and we estimate 13 ms
from that, before the cost of two decoders' state in 15 registers. Nor was a reduced output, since intra prediction needs every pixel.

A whole thumbnail of 160, 320, 640, 1,024 and 2,048 pixels took 0.22, 0.24, 0.24, 0.26 and 0.29 of 9bf91d57's time, with the resizer and
the JPEG writer as they were then (`bench codecs`). On the JVM engine, which has no vectors, a warm call takes what it took, and the first takes 3.5 s
in place of 6.2.
