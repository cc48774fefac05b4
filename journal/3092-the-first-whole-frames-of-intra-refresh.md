# The first whole frames of intra refresh were wrong or refused

> Bug, [media](areas/media.md).

**Found by** comparing every frame near the start of such pieces with the uncut recording, after [entry 2981](2981-intra-refresh-had-no-keyframe.md). An outside test of the media functions found the first two rows too.

| How it showed | Cause | Fix |
|---|---|---|
| With x264's usual B-frames, `preview` gave frame 43 for 44 | The frame that completed the picture was shown before one that had been hidden, which left a gap | Nothing is shown before the last hidden frame |
| The first frames "cannot be rebuilt" | The decoder withholds frames after a recovery point, and forgets them if the excerpt ends soon | It gives all, since the timeline has hidden those that are not whole |
| An MP4 or a segment that ended before the first whole frame had "no frame to show", so a long refresh could not be streamed | A frame was never shown before its own time | The first frame stands from the start, as it did in an animated WebP |

**A wrong guess.** We looked for a half-refreshed picture from a piece that ends too soon. Some 500 calls gave none: such a piece is refused.

**Cost.** An MP4 from before the first whole frame now has the length that was asked for, and begins with a still.

**Test.** `IntraRefreshTest`. Five of its six cases failed with the old modules.
