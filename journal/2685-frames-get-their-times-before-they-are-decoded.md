# Clips with times of decoding, or with missing times, gave wrong frames

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients.

| Clip | How it showed |
|---|---|
| Copied from AVI or a bare stream into MPEG-TS | Frames 0, 4, 2, 1, 3, and every segment failed |
| An AVI that was cut at an open group | Its first frames were "corrupt", and later ones came late |
| An AVI with B-frames and dropped frames | Frames came up to 560 ms early |
| Open groups with 15 B-frames, copied | Frames before a keyframe failed |
| MPEG-PS whose first keyframes have no time | Its first second was left out |

**Cause.** Such frames got their times from their place in the decoder's output (journal 2406). So all that chooses packets before decoding had to guess: where the clip begins, how late a keyframe is shown, and how far the decoder is behind.

**Fix.** That mechanism is deleted. `frame_order` tells from their headers in which order frames are shown, with FFmpeg's parsers for H.264 and HEVC. `retiming` then gives each packet its true time as it is read,
and the rest treats the clip like any other. The decoder's delay comes from decoding the first keyframe, and missing times are counted from the written ones.
It is turned on for AVI, and otherwise once packets are out of order although their times rise, or an MPEG stream lacks or repeats a time.
The four small changes that were suggested would have kept the guesses, and H.264 in MPEG-PS (journal 2687) needed this anyway.

**Wrong guesses.** About 190 clips of 14 encoders were compared with FFmpeg.

- That the demuxer gives written times unchanged. It replaces a time of decoding that equals the time of showing, so its filling in is now off for H.264 and HEVC in MPEG-PS.
- That a written time belongs to its packet. In MPEG-PS it is sometimes that of the next one, which only the following time shows.
- That DivX's packed frames could be followed in an MPEG stream. The demuxer splits them, and the times go astray. Such clips gave wrong frames, and are now refused.

**What remains.** A few program streams with tiny frames that FFmpeg had copied, some of them three times, have written times that contradict each other. We follow those times, and are a frame or two from what counting gives.
A program stream of H.264 with no time at all is refused.

**Test.** `UntimedClipsTest`.

**Cost.** Such a clip has one more keyframe decoded, and no longer the whole group before a nearby keyframe. With `keyframe`, any clip that may reorder has that keyframe read again with the packet after it, unless it is H.264's IDR.
