# Frames before the first keyframe were dropped

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. In the second segment of an HEVC stream, `preview` gave frames 25, 30 and 40 where FFmpeg has 23, 28 and 38.

**Cause.** Every frame that follows a keyframe but is shown before it was taken to need what was cut off. So time began at the keyframe.
That is false of HEVC's RADL frames, of all that follow an IDR frame of H.264, and of a closed group of MPEG-1 or MPEG-2.

**Fix.** `is_decodable_from` tells the two kinds apart. The clip begins with the earliest frame that can be decoded, and an excerpt keeps such frames.

**Cost.** Opening a clip other than an MP4 reads at least one more packet. Times in such clips move by those frames.

**Test.** `ClipBeginningsTest.hevcBeginsWithTheFramesThatLeadItsKeyframeAndNeedNoOther`, `soDoesH264` and `soDoesMpeg2IfItsGroupIsClosed`.
No encoder at hand writes the last two kinds, so those tests change bits in a header. No camcorder's file was tried.
