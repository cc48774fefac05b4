# H.264 in MPEG-PS was taken for MP3

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients. So was MPEG-4, and HEVC was unknown.

**Cause.** A program stream need not name its codecs. FFmpeg then asks its demuxers of bare streams, and we had built only that for MPEG-2. The native build has them all, and so hid it.

**Fix.** The three are built, though they are still not taken as sources. Their frames need the times of journal 2685.

**Test.** `UntimedClipsTest.aProgramStreamOfSmallFramesHasAllOfThem`. **Cost.** FFmpeg is built once more.
