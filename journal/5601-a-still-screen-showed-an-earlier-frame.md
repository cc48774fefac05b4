# A still screen showed an earlier frame

> Bug, [media](areas/media.md).

An outside test of the media functions found that `convert`, `stream` and `preview`'s MP4 showed the last but one frame of a screen recording's burst, for seconds.

**Cause.** The limit on the frame rate dropped a frame that came too soon, however long it would have stayed.

**Fix.** Such a frame waits for its turn, and is dropped only if another replaces it by half a period after that. Without that half period, even clips of about 45 frames a second would get frames that are moved, and so uneven.

**Test.** `OneTimelineTest.theLastFrameOfABurstIsWhatStaysOnScreen`.

**Cost.** One more frame for each rest.
