# Our own decoder for HEIC tiles

## The problem

HEIC was 72% of the guests' CPU time in the mix of phones. FFmpeg's parsing of residuals was 56% of that, and it has no assembly
for it, so even a native FFmpeg needs about 400 ms for the benchmark's photo of 2.7 MB.

That photo has 19.6 million bins with a context, and 7 million bypassed ones. A bin's range depends on the bin before it through
eight instructions of one cycle each. At 3.2 GHz the roofline is therefore 49 ms, or 58 cycles a byte.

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
