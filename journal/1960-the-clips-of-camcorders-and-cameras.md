# The clips of camcorders, cameras and editors

> Decision, [media](areas/media.md).

Other products' bug reports named ordinary files that we refused. Switching on FFmpeg's demuxers and decoders was the smaller part. We promise the
exact frame and sample, and these containers do not give them.

| Format | What went wrong | What we do |
|---|---|---|
| Motion photos | Each maker notes the clip's place in its own way | Look for the clip itself: `ftyp` after a JPEG, `mpvd` in a HEIC. We read no XMP |
| MPEG-TS and PS | No header, so no size without a decoder | Ask the parser. The native build is kept from decoding there, so both builds agree |
| The same, joined | Bisection by time may land in the second recording | Look first at ten places, each twice as far in as the last. Eight even ones missed a short first part, and gave a wrong frame. If the clock goes back, read from the start, and refuse what lies past the join. A second part of a much lower bit rate was still missed, so [we now search from the start](1966-a-broadcast-is-searched-from-its-start.md) |
| AVI with B-frames | Only times of decoding | A frame's place is the packets sent less the decoder's delay. We first dropped the packets after the wanted one, which gave wrong frames |
| Xvid | Its placeholder after a packed frame is marked as a keyframe | A packet of a mere header is no keyframe |
| MPEG-4 and H.263 in MP4 | The demuxer zeroes the size | Read it from `stsd` |
| Bare AC-3, ADPCM in WAV | After FFmpeg's seek the excerpt was shifted: -3 to -4 dB against the right one | Count the packets |
| Sound in MPEG-PS | The first packet after a seek is a scrap | Pass over it |

The new AAC encoder made `transcode` invalid WebAssembly although nothing called it. wasm-ld 19 resolved Opus's `encode_pulses` to a *static* function of that
name in `aacenc.o`, without a word. Opus is now linked first.

These are CPU ms on a busy host: ours on the native engine, the least of five, and Debian's `ffmpeg` command, the least of three. That command
needs 70 to 90 ms to start. Small is 320 x 180 or 3 s. Large is a frame 4.7 s into 1080p, or 30 s from 200 s into a recording.

| | Small | FFmpeg | Large | FFmpeg |
|---|---|---|---|---|
| Motion photo (0.7 s in; FFmpeg gets the bare clip) | 5.0 | 116 | 228 | 282 |
| AVCHD | 10.4 | 74 | 127 | 195 |
| MPEG-2 in a VOB | 4.6 | 81 | 63 | 116 |
| Motion JPEG in AVI | 2.5 | 73 | 15 | 84 |
| MPEG-4 with B-frames in AVI | 5.6 | 73 | **287** | 190 |
| ProRes | 1.7 | 80 | 18 | 105 |
| AC-3 | 20 | 133 | 202 | 344 |
| AIFF | 22 | 135 | 196 | 364 |
| ALAC in CAF | 28 | 131 | 263 | 376 |
| ADPCM | 16 | 129 | 162 | 298 |

MPEG-4 has no vector kernels. The two MPEG streams were timed before the look at ten places was added.
