# Another program's clock lengthened a transport stream

> Bug, [media](areas/media.md).

**Found by** an outside test of [entry 3094](3094-the-ends-of-mpeg-streams.md), which brought it. `probe` gave 3,005,006 ms for a multiplex of 5,000.

**Cause.** Every track of sound was measured from the video's first frame, though each program has its own clock.

**Fix.** Sound of another program counts from its own start. **Test.** `MpegStreamEndsTest.theClockOfAnotherProgramAddsNothing`. **Cost.** None.
