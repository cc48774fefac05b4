# Kernels for sound, and NaNs in loops

> Decision, [media](areas/media.md).

## Problem

A profile of AAC to Opus had the resampler at 21%, the search for pulses at 12%, and correlations for the pitch at 15%. In AAC to MP3, quantizing was 19%.

## Steps

Guest CPU in ms for ten seconds of sound on the native engine, as the least of nine alternating runs on a busy machine:

| | Before | Kernels | And NaNs made canonical after a loop |
|---|---|---|---|
| AAC, FLAC, WAV to Opus | 102, 105, 91 | 84, 82, 70 | 68, 71, 53 |
| The same to MP3 | 124, 126, 107 | 112, 114, 94 | 113, 116, 93 |

The three kernels for Opus were timed together. By their shares of the profiles, pulses went from 13 to 5 ms, the pitch from 16 to 8, and the resampler
only from 23 to 17. I had expected 6: its 960,000 samples each need 40 loads, at two in a cycle.

The machine code showed why. A sum was read as bits after its loop, so preparing made it canonical on every turn, which put four instructions into the
chain of additions. A loop without inner control flow now does that once, after its end. This holds for scalar sums too.

## Quality

MP3 has the same bytes. Opus has the same sizes, and its signal-to-noise ratio moved by -0.006, +0.006 and -0.004 dB. Those are the benchmark's generated
recordings, and nobody listened to them.

## Cost

The JVM engine is slower with kernels: AAC to Opus went from 168 to 302 ms, and to MP3 from 212 to 309. It takes each vector of floats apart and puts it
together again for every instruction. A scalar twin of each kernel would avoid that, but is a second source, for an engine that is only the fallback.

## Left

LAME's masking (11%) and counting of bits (10%), and the conversion of decoded floats to 16 bits (5% of Opus).
