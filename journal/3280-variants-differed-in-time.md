# The variants of a stream differed in time

> Bug, [media](areas/media.md).

**Found by** an outside test in Chromium's own player, with x264's defaults. At a change of size it ended a clip of 24 s at 8 s, or jumped back to the start.

**Causes.** Chromium goes on by a segment's number, and the copy had 3 segments where the others had 12. And with B-frames the copy's times of decoding
lag by two frames, while the encoder's did not. They went back at a change, which Media Source takes for the start of another recording.
The report had suspected the start of the sound. We left that as it was, and the fault is gone.

**Fix.** Beside a copy, the links of encoded variants have `aligned=1`, and get the copy's cuts. Every segment of every variant begins to be decoded one fixed delay before it is shown: the
depth of reordering times the longest frame. Each copied frame then moves that time on by its own length, so an uneven rate makes no jump either.

| Option | Why not |
|---|---|
| Copy only if keyframes are about 2 s apart | x264's default would lose its copy and its 1080p, and each segment would decode up to 10 s |
| Cut the copy between keyframes | Its segments would not play alone |
| Align every clip that might be copied, with no argument | Only the first playlist knows whether the copy is offered. Clips without one would get long segments for nothing |
| Give the encoder the source's own times of decoding | At an uneven rate they take a long step two frames after the long frame |

**Cost.** An encoded segment is now as long as a group of the source. On a busy host, the native build took this CPU time for 1080p with a group of 12 s:

| Source | 12 s at 1280 | 12 s at 480 | The last 2 s at 1280, as before |
|---|---|---|---|
| 30 frames a second | 6.3 s | 4.4 s | 2.3 s |
| 60 | 4.7 s | 3.0 s | 2.5 s |

A whole clip costs less, since each frame is decoded once. But its first small segment comes later, and 6.3 s is too near the limit of 10. So a size whose segment has over 150 million pixels is not offered.

**Test.** `ChangingSizesTest`. Chromium cannot be told to change, so it gets a playlist that takes every other segment from each variant. hls.js is told to change at each segment.
