# An excerpt of late sound was shifted

> Bug, [media](areas/media.md).

An outside test of the media functions found that `transcode` gave sound from 2.25 s too late, for a clip whose sound starts that long after its first frame.

**Cause.** It counted from the first sample, and every other function from the first frame.

**Fix.** It counts from the first frame too, with silence until the sound begins. Sound from before that frame is left out, as in a stream. Tracks that begin within 100 ms of each other count as beginning together, since that is their encoders' delay, and their excerpts stay as they were to the sample.

**Test.** `OneTimelineTest.anExcerptOfSoundCountsFromTheFirstFrame`.

**Cost.** In Matroska and MPEG streams, reading up to the first keyframe. Of a broadcast that was split between keyframes, the sound before the first whole frame is no longer given. So the test of a split sound frame in `MpegStreamEndsTest` has no video.
