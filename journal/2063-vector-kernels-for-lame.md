# Vector kernels for LAME

> Decision, [media](areas/media.md).

## The problem

A tenth of the reference mix's calls are transcodes, and they took a third of its guest time. LAME's loops are scalar, many branch on each value, and every float that they store is first tested for NaN.

## Each kernel

Ms for ten seconds of the benchmark's music, from two profiles on a busy machine. What did not change took a quarter to a third longer in the second, so it understates the gains.

| | Before | After |
|---|---|---|
| Masking, with all partitions' sums in step | 18.4, and most of 3.7 for logarithms | 8.9 |
| The Hartley transform | 7.6 | 2.7 |
| Powers of three quarters | 5.1 | under 1.1 |
| Finding attacks | 4.9 | 1.9 |
| Amplifying bands | 5.7 | 3.3 |
| The filter bank's window | 5.6 | 3.7 |
| Energies | 2.8 | 1.3 |
| Counting bits | 17.8 | 14.0 |
| Measuring noise | 4.1 | 3.9 |
| Quantizing, with roundings that are computed and not looked up | 19.7 | 21.5 |

I expected most from the last, and it gained least. Its loop is bound by its dozen vector instructions.

## Together

The least of 5 to 15 alternating runs on the native engine, from WAV. Only the first was used for tuning. The encoder's settings are unchanged.

| | Before | After | Signal to noise |
|---|---|---|---|
| The benchmark's music | 91.3 | 65.8 | The same bytes |
| Other music | 130.7 | 89.5 | -0.001 dB |
| The same at 320 kbit/s | 95.5 | 71.5 | 0.000 |
| Pink noise, mono, 48 kHz | 38.3 | 29.8 | The same bytes |
| Clicks, 32 kHz | 59.7 | 44.1 | 0.000 |
| A sweep, 22 kHz | 45.2 | 31.7 | 0.000 |

Nobody listened to them.

## What lost

For Opus I unrolled the resampler's filter, kept the rotation's carried value in a register, and took the test for NaN out of three filters' feedback. One run gave 76 ms against 60, which was noise:
seven more, of six inputs, gave 0.94 to 1.03 of the time, and the JVM engine took 1.3 times as long. They were committed and removed.

## Cost

The JVM engine, which is only the fallback, takes 617 ms for an MP3 once warm, where it took 288.
