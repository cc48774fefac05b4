# MPEG-4 could not change its size

> Bug, [media](areas/media.md).

A test of joined clips, written for [5609](5609-a-broadcast-that-widened-was-refused.md), found that `convert` and `stream` refused MPEG-4 Part 2 with B-frames where its size changes.

**Cause.** FFmpeg's decoder drops the frame that it holds when it starts anew.

**Fix.** It is drained before a keyframe whose header has another size. Draining at every header, as for MPEG-2, would upset packed B-frames.

**Test.** `ChangingClipsTest.mpeg4MayChangeItsSize`. **Cost.** None was seen.
