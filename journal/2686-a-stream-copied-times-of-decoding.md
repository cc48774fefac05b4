# `stream` copied times of decoding

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients: Chromium showed an MP4 that was copied from AVI with 48 steps backwards in 200 frames.

**Cause.** The choice to copy never asked whether the times are those at which frames are shown.

**Fix.** If the index has no reordering, the first eight frames are looked at, and such a clip is encoded. A sample can miss B-frames, so each copied segment also checks its own packets, and is encoded if they fail.
Going by the delay that the video declares would have ended copying for encoders that declare one and never use it.

**Test.** `UntimedClipsTest`. **Cost.** Up to eight more packets are read of a clip without B-frames.
