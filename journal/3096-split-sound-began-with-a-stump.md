# The sound of a split program stream was called corrupt

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. `transcode`, `stream` and an MP4 `preview` refused the second file of a DVD, though its stills worked.

**Cause.** Its first packet of sound is the end of a frame, and any packet that could not be decoded failed the call.

**Fix.** In an MPEG stream, up to one frame's bytes that cannot be decoded are passed over before the first sound, as the pictures before the first keyframe are.

**Cost.** Damage to the very first frame of sound is just like such a split, and passes. In AC-3 the stump takes the first frame's time, so that one counts as 32 ms later.

**Test.** `MpegStreamEndsTest.theSoundOfAProgramStreamThatWasSplitBeginsWithItsFirstWholeFrame`, which failed with the old modules.
