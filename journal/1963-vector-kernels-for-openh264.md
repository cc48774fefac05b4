# Vector kernels for OpenH264

> Decision, [media](areas/media.md).

A second of 720p was to cost at most 1.5 times native FFmpeg with the same encoder. We wrote kernels for most of what OpenH264 has assembly for: differences,
transforms, quantizing, interpolation and deblocking. The last, the inverse transform and chroma's motion are the decoder's own (journal 1644). They were written before the first
build, so we have no time for the encoder without them, nor for each by itself. `PlayableClipsTest` requires the bytes of Debian's build with its assembly.

Three pairs of a segment of 2 s from 1080p HEVC, on a busy host, gave 1,612 against 1,519 ms, 1,641 against 1,471, and 1,660 against 1,475. That is 1.06 to 1.13 times FFmpeg 9.0.
Our own C on Debian's libraries took 1,360 to 1,380.

The profile is flat. HEVC's residuals are 11% of the guest's time and its motion 5%, the resizer 11% with the turn, and the encoder's largest loop, the SAD of 16 x 16, is 3.3%.
WebAssembly has no instruction for that sum, so a row takes five where SSE2 takes two. What is left is to keep the resizer's filters between frames (1.8%), and intra prediction.
