# Sound was repeated or skipped between segments

> Bug, [media](areas/media.md).

**Found by** an outside test of the clients, which located a source's noise in the stream: 45 ms were repeated in a fragmented MP4, 2 to 4 ms at the cuts of Chromium's own recordings,
and 4 to 8 ms where the sound's clock drifted by 0.2%. FLAC in Matroska, whose times are rounded, turned out to click too.

**Cause.** A segment finds its start by a timestamp, and then counts samples. Where the two differ, its end is not the next one's start. Also, a pause of
28 to 85 ms counted before an excerpt, but not within it.

**Fix.** Lossy sound that goes with video has one threshold for a pause. And a segment that has seen its count differ from a timestamp decodes the start of the next one just as that will,
takes those samples for the packets that they share, and resamples its own middle to meet them. A drift of 4 ms in 2 s changes the pitch by 3 cents.
A difference of over an eighth of the segment is taken for a jump of the clock, and stays one.

| Option, not built | Why not |
|---|---|
| Count from the clip's start | Each segment would read all before it, and the sound would drift from the picture |
| Put each packet at its timestamp | A click at every packet of a recording |
| Fade at the cut | Hides the click, but still repeats or skips |
| Resample between fixed anchors | Decodes up to two more intervals for each segment, also of exact clips |

**Test.** `UnevenStreamsTest.soundIsUnbrokenThoughItsTimesDifferFromItsCountOfSamples` follows the phase of a tone. All five cases fail without the fix.

**Cost.** A segment with drift opens and seeks its sound twice, which in a file without an index is one more pass up to there. The time was not measured.
Every segment decodes 170 ms more of sound.
