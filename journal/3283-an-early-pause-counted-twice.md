# An early pause counted twice in a program stream's length

> Bug, [media](areas/media.md).

**Left by** [entry 3094](3094-the-ends-of-mpeg-streams.md). `probe` gave 5,200 ms for 4,000 with a pause of 1,200 after the first frame, with each of MPEG-2, MPEG-4, and H.264 and HEVC with B-frames.

**Cause.** An encoder decodes its first frame early by as long as its first one or two frames last. Frames without times are counted along the times of decoding, which so hold the pause twice.

**Fix.** If the file's first frame is delayed by over five frames, and none is shown before it, all but the usual delay is taken off. The depth of reordering would be exact,
but nothing that `probe` reads states it, and x264 declares more than it may use.

**What is left.** An early pause of up to four frames can still count twice.

**Test.** `MpegStreamEndsTest.aPauseAfterAProgramStreamsFirstFramesCountsOnce`.
