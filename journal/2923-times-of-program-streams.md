# Program streams gave nearby frames, and cut ones too great a length

> Bug, [media](areas/media.md).

**Left by** [entry 2685](2685-frames-get-their-times-before-they-are-decoded.md). We compared clips of six encoders at six rates with FFmpeg: as encoded, copied, cut by `-ss`, and with their first third of bytes lost.

| How it showed | Cause | Fix |
|---|---|---|
| A frame off at 23.976 a second | A frame lasts 3753.75 ticks, and a time that belongs to the next frame was recognised only by exact equality | Times are compared in whole frames, and counted frames are spread up to the next written time |
| A frame off after the last time | Only a following time showed that mistake | The part's first bytes show whether the frame began before it |
| MPEG-2 was off unless the excerpt held the repeated time | Nothing else turned retiming on | Any step that is no frame's length does, and a seek begins one written time earlier |
| All frames of a cut stream were one or two off | The first time went to the stump of a frame, which also passed for a field | The second written time corrects the first, and a keyframe gives the length of a frame |
| MPEG-4 at 23.976 was refused as having "no time" | It states no rate | The length of a frame is measured between the written times |
| `probe` gave up to 540 ms too much for a cut stream | It counted frames that cannot be decoded | It counts from the first keyframe, and leaves out those shown before that |

**A wrong guess.** We first took every last time that is one frame late for that mistake. A clip that had truly dropped a frame there then became wrong.

Of 90 clips at three rates, one still differs: a copy by FFmpeg whose first two times agree with each other, and not with the rest. Copies with no time at all are still refused.
We also compared 24 clips with dropped frames and 6 with pulldown against the old build. Two lengths became half a frame off, and one frame beside a gap of a second changed.

**What stays open.** Where frames were dropped between two written times, nothing in the container says which. And a stream whose times stand nearly still, as in the expected failure, is still followed or refused.

**Test.** `ProgramStreamTimesTest`. Six of its eight cases failed with the old modules. **Cost.** Opening a program stream reads on to two more written times.
