# HLS just in time

> Decision, [media](areas/media.md).

A whole clip does not fit in 10 s of CPU, and most clips are never watched. So each segment is a rendition.

**One signature.** A function has no secret, and its rendition is shared by all keys. We considered leaving a segment's number out of the signature, but the playlist would
still have to repeat the signature, so the gateway must rewrite it either way. It therefore signs each link, and the check of URLs is unchanged. A function opts in through its content type,
so that one which passes on a user's subtitles signs nothing. Links end in `&as=.ts` because FFmpeg checks how a segment's URL ends. They name the clip's version, and the function refuses any other.

**MPEG-TS, and not fragmented MP4.** A segment then stands alone, and needs no first segment whose parameters all later encoders must match. It costs a few per cent in size, and
cannot say that a picture is turned, so a phone's upright H.264 is encoded again. We did not build the other.

**Cuts** come from the index, which has only times of decoding. In an open group a keyframe is shown up to several frames later than we would guess, and a cut just before it
would decode the whole group before. So a segment reads the keyframes at both its cuts for their true times.

**Sound.** All segments divide it into the same packets, and each encodes six before its own and three after. On a sweep, 10 ms across a join had 72 to 79 dB, as in one continuous encoding.
On speech, the whole had 21 dB against 22. FFmpeg's default coder, `twoloop`, gave 32 and 15 dB where `fast` gave 43 and 22, but that is no measure of how they sound, and nobody has listened.
Our first test demanded 20 dB of every 5 ms, and failed far from any join. FFmpeg's continuous encoding dips to 20.0 too, so the test asks for 15. Matroska rounds times to a millisecond, which
would shift a segment by up to 24 samples, so a lossy packet's place is rounded to a multiple of 64.

**The player.** We tried a turned minute of 1080p HEVC on the example site, with four nodes and Chromium on four cores of a host whose load was 150 to 700.

| Player | From upload to playing | After a seek |
|---|---|---|
| hls.js as it comes | 3.5 to 4.6 s | It stalled at many cuts, with or without a kill. A segment of 720p took about as long as it plays, and only one is asked for at a time |
| It starts small, and asks about the next two segments | 3.2, 3.8 s | One stall in two runs, since a cap on the size came too late for a seek |
| It also forces the smallest size while under 6 s are buffered | 3.3, 3.9 s | No stall in two runs, each with the shard's leader killed |

Of that start, 1.1 to 2.0 s is the site waiting for its tile, and about 2 s is the stream's. On those cores the last player never climbed to 720p.
The gateway could make the next segments ahead for every player, but a segment would then cost something before it is watched. Chromium's own HLS also plays the playlist.

**Storyboards** take a keyframe within each cue if there is one. Otherwise a tile costs up to a whole group, so the number of tiles on a sheet follows from the index. 25 tiles of 1080p HEVC took 581 ms.
A playlist took 1.9 ms, and a copied segment 33. Normalising 30 s adds about 75 ms to 170, and a waveform of five minutes of ALAC took 585.
