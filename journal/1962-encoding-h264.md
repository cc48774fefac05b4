# Encoding H.264

> Decision, [media](areas/media.md).

Browsers cannot play what phones record, and we had no encoder of video. x264 is under the GPL, so we use OpenH264, through its own interface.
It needs only `new` and `delete` of C++'s library.

**Rate.** Every segment starts a new encoder, so there is no time to converge. A fixed quantizer would need none, but a playlist must state a bandwidth. So we use
rate control with a floor of 23 on the quantizer: calm scenes get constant quality, and busy ones are capped. We did not search for better settings.
This is 2 s of a real phone's clip, in 1080p HEVC and turned, as 720p with sound. The peer is FFmpeg 9.0 from conda-forge, on one thread.

| | CPU ms, the least of four | Bytes | PSNR against Lanczos |
|---|---|---|---|
| Ours | 1,641 | 377,504 | 47.7 |
| FFmpeg with OpenH264, and its bicubic filter | 1,471 | 355,884 | 47.2 |
| FFmpeg with x264 at `veryfast` | 1,934 | 262,260 | 46.5 |

**Colours.** The output is always BT.709 in the limited range. Stills tone-map each pixel in floating point, which we judged too slow for 28 million pixels a second.
Video uses a table instead: exact in Y, and interpolated over squares of 8 x 8 in Cb and Cr, each filled when it is first met. It also converts BT.601 and the full range.
A segment of HLG costs 1,924 ms where an ordinary one cost 1,612, and that includes decoding 10 bits.

**We guessed that 8 bits before the table would do,** since the encoder loses more than that. PSNR agreed, at 37 dB, but a pale floor in PQ had plain pink and green bands.
Tone mapping stretches colour severalfold. The resizer has only 8 bits, so we take the two lost bits from the nearest source sample, within two steps of the resized value.
That is right where the picture is smooth, which is where bands show, and they were gone.

**Frames** keep their own times. Sampling at fixed moments, as for WebP, would drop and repeat frames of a phone whose rate wobbles around 30. A frame is left out only if it comes
over a quarter of a period early. With two fifths, 30 thinned to 10 began unevenly.
