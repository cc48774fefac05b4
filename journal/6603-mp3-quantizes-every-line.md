# MP3 quantizes every line, and Opus's filters take four samples at once

> Decision, [media](areas/media.md).

These are ms in the named code for ten seconds of AAC, from profiles in which old and new took turns. All are with [fewer checks for NaN](6602-the-engine-leaves-out-unseen-checks-for-nan.md) but the last two.

| Change | Before | After |
|---|---|---|
| LAME quantizes all lines in one plain loop, which the engine makes 256 bits wide, and no longer looks for bands that have not changed | 16.8 | 5.8 |
| It passes over zeros and counts quadruples sixteen levels at a time | 6.7 | 4.0 |
| Opus's three filters for transients go four samples at a time | 5.7 | 2.6 |
| The resampler as eight scalar sums, in the hope that the engine would make one vector of them. It did not, and this was not committed | 10.2 | 32.6 |

[2063](2063-vector-kernels-for-lame.md) took quantizing to be bound by its vector instructions. About half of it was LAME's bookkeeping for each band.

With the engine's change, a whole MP3 takes 0.79 of its time, and Opus 0.92. The encoders' settings are unchanged. Of the benchmark's music, bursts of pink noise and a sweep, Opus has the same bytes. MP3 has the same sizes, and its
signal-to-noise ratio moved by +0.036, -0.001 and 0.000 dB. The last two took 0.90 and 0.83 of their time. Nobody listened to them.

**Opus's resampler stays at 15%.** It needs 40 loads for a sample. Weights of 16 bits would halve that, but add noise. After it, no function of either encoder has a tenth.
