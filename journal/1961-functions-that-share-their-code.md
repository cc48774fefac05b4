# Functions that share their code

> Decision, [media](areas/media.md).

Compiling costs about a minute of CPU for each MiB. The new formats took `preview` from 3.4 to 4.2 MB, `transcode` from 1.4 to 2.2 and `probe` from 1.3 to 2.0.
MP4 would put the sound decoders into `preview` too, and `stream` would need all of it again. That is about 8 MB on top of 13.3.

| Option | Result |
|---|---|
| A module for rare formats | A function cannot hand a call to another, and that module would still be compiled at the first deployment. Not built |
| Empty FFmpeg's lists of muxers and filters | `probe` fell from 2.0 to 1.8 MB. Kept |
| One code for several functions, chosen by a byte of data | Kept. A cluster already compiles code once whatever its data, for scripts |

So `contact_sheet` is `thumbnail`, and `transcode` and `stream` are `preview`. The distinct modules came to 11.8 MB with the formats, the encoders and `stream`, where there
had been 13.3. That is before JPEG XL. We compared sizes, and did not time whole deployments. At first the modules differed in 170,000 bytes, because the linker puts the output's name in the section of names.

We feared that more indirect calls would make more of the decoders pausable, and so slower. These are CPU ms before and after, the least of five alternating runs on a busy host:

| Call | Before | After |
|---|---|---|
| A frame of H.264, and of HEVC | 240, 146 | 242, 154 |
| Opus from FLAC, and from AAC | 176, 183 | 166, 178 |
| MP3 from FLAC | 199 | 212 |
| The smallest preview, and 20 ms of sound | 1.4, 1.6 | 1.6, 1.7 |

The large calls differ by up to 7% either way, which is this host's noise. The smallest pay 0.1 to 0.2 ms. Whoever deploys only `transcode` now compiles four times as much.
