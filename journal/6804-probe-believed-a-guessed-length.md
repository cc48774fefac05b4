# `probe` believed a guessed length

> Bug, [media](areas/media.md).

An outside test of the media functions found that a WebM of 8 s whose header says 3 s was probed as 3 s. [5602](5602-a-clips-end-was-cut-off.md) had mended the other functions.

**Cause.** The demuxer can check a length only by reading the last group of frames, or the whole file.

**Fix.** `clip/matroska_end.c` searches backwards for the cues or the last cluster. Only if a time there is beyond the header's length does `probe` measure, as the other functions do.

**What failed.** Hopping from block to block after the last cue asked for 32 bytes each time, but the host reads 64 KiB: 1.7 MB for a clip of 3 s. So a header is believed if the cues agree with it. Their writer had seen the end, and a page that patches in a guess has no cues.

**Tests.** `OneTimelineTest.norDoesItShortenAProbe` and `evenIfTheGuessIsClose`.

**Cost.** One more read in a Matroska file, or its last cluster if it has no cues.
