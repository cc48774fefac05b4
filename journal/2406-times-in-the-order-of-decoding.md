# `preview` gave another frame of a clip that was copied from AVI

> Bug, [media](areas/media.md).

**Found** by an outside test of media.

**How it showed.** Rising times gave the frames 0, 4, 2, 1, 3, and a moving preview failed as corrupt.

**Cause.** Such a clip has B-frames, but its packets' times rise in the order of decoding. Only AVI itself was known for that.

**Fix.** Whether the times are those of decoding is told from the packets that were read: they include a B-frame, and never go back. Frames then get their times by their place in the decoder's output, as for AVI.
Treating every clip whose times rise in that way would have cost phones' clips without B-frames the group of frames before each keyframe.

**Test.** `OddlyMadeMediaTest`, with H.264, HEVC, MPEG-4 and MPEG-2, in three containers.

**Cost.** A still at a frame's exact time reads up to 17 more packets, unless the times have already gone back. With `keyframe`, such a clip with open groups reports the keyframe's time a few frames early.
