# The stream of an MPEG-PS lost its last frames

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients: 147 of 155 frames were streamed, and `probe` was 320 ms short.

**Cause.** FFmpeg's length ends with the last written time, and one time serves all the small frames in 2 KiB.

**Fix.** The frames after it are counted when the clip is opened. Taking the length that a playlist measures would not do, since its segments do not measure, and must find the same cuts. `probe` takes the longer of the two.

**Test.** `UntimedClipsTest.aProgramStreamOfSmallFramesHasAllOfThem`. **Cost.** The last 128 KiB are parsed.
