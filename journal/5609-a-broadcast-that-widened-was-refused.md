# A broadcast that widened was refused

> Bug, [media](areas/media.md).

An outside test of the media functions found that an MPEG-2 broadcast that goes from 4:3 to 16:9, or changes its size, was "corrupt" to `convert` and `stream`.

**Cause.** FFmpeg's decoder starts anew at such a sequence header, and drops the frames that it holds.

**Fix.** It is drained before every header after which nothing needs an earlier frame. Draining only where headers differ would not do: broadcasts also widen at open groups, whose first B-frames need the frame before. There the header is given the earlier shape, and the frames are told their true one afterwards.

**Test.** `ChangingClipsTest`, with a joined broadcast and one that widens at an open group.

**Cost.** None was seen.
