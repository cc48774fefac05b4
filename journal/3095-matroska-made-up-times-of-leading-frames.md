# Frames from before a Matroska piece's start got the times of others

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. In MPEG-2 or MPEG-4 that FFmpeg had cut into Matroska, the second and third frames "cannot be rebuilt".

**Cause.** The B-frames that lead the keyframe have negative times, which the demuxer gives as none. For these codecs FFmpeg then counted times for them, which were those of the next two frames.

**Fix.** Its filling in is off for such tracks, so the frames have no time and are hidden, as those of H.264 are. A track in the manner of AVI goes by its times of decoding, as before.

**Test.** `ClipBeginningsTest.aMatroskaPieceLeavesOutTheFramesThatLeadItsKeyframe`, which failed with the old modules. **Cost.** None that we saw in 32 other Matroska clips of eight encoders.
