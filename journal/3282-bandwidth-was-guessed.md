# `BANDWIDTH` was guessed

> Bug, [media](areas/media.md).

**Found by** an outside test: copied slides declared 63 kbit/s and had 131, and encoded noise reached six times its figure.

**Cause.** It was the frames' bytes, or the encoder's aim, plus 15%. But each frame fills whole packets of 188 bytes, and the encoder's quantizer stopped at 44.

**Fix.** A copy's packets are counted from the index. An encoded variant declares 130% of its aim. The encoding of a segment stops as soon as it passes that, and begins again with quantizers that are 7 coarser, and after 51 at half the size.
Dropping frames would have made holes, at which players stall. `AVERAGE-BANDWIDTH` and `FRAME-RATE` are new.

At 854x480, whose peak is 2,532 kbit/s, made-up clips had these rates:

| Clip | Segments of 2 s, before | After | The last 0.6 s, before | After |
|---|---|---|---|---|
| A zoom into a fractal | 1,957 | 1,955 | 1,990 | 1,987 |
| A test card with grain | 1,958 | 1,956 | 3,173 | 2,020 |
| The game of life, a pixel to a cell | 10,814 and 6,818 | 101 and 2,268 | 7,911 | 2,263 |

So whole segments of ordinary video are encoded once. The 101 is a segment that needed half the size, and kept the coarsest quantizer. No camera's clip was measured.

**A wrong guess.** We took AAC for constant. After silence FFmpeg's encoder overshoots: the first segment had 116 to 121% of its rate for a tone or soft noise, and 217% for mono white noise at full scale.
The peak allows 12% for sound with its framing. We did not enforce it, since paying the bits back would dull the sound after every pause.

**Cost.** Each new attempt decodes its frames again, so a long segment of noise may reach the limit on CPU time.

**Test.** `StreamRatesTest`.
