# More kernels for Opus, which is still behind its peer

> Decision, [media](areas/media.md).

Ten seconds of AAC to Opus took the `ffmpeg` command 0.71 to 0.9 of our time. In our profile the resampler was first, and after it no function had over 6%.

The resampler's usual filter of 80 taps is now straight code. The comb filter, the rotation, Haar's step, the filter before the search for the pitch and two sums work on vectors.
FFmpeg's conversion to 16 bits no longer calls `lrintf`, which MP3 gains by too. These were timed only together, as the least of three alternating runs on a busy machine:

| Guest CPU in ms | Now | a37c69a0 | `ffmpeg` |
|---|---|---|---|
| To Opus | 119 | 144 | 106 |
| To MP3 | 167 | 187 | 195 |

Another run gave 0.87 for Opus, where this gives 0.83. MP3's gain is within the noise. The outputs have the sizes that they had, and pass the comparison with the native build. Nobody listened to them.

**Opus is still behind.** The resampler is 14% of it, with 80 taps where FFmpeg's has 32. A shorter filter would about close the gap, but dulls the highest band, so it was not tried. The search for
pulses and that for transients are 7% and 6%, and the second is a chain of filters in which each sample waits for the last.
