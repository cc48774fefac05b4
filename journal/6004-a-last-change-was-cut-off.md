# A screen recording's last change was cut off

> Bug, [media](areas/media.md).

An outside test of the media functions converted a silent MP4 with 2 s of motion, 8 s of stillness and one last change. It got 2,033 ms without that frame, with success, and `probe` gave the same length. Without B-frames all was right.

**Cause.** FFmpeg takes a track's length from the sum of its steps of decoding. An encoder that reorders puts a pause before the last frames only into their offsets.

**Fix.** [The check of a Matroska header](5602-a-clips-end-was-cut-off.md) now covers any file that may be longer than it declares. For an MP4 that is one whose single edit outlasts its track. The last group's packets then decide, up to the edit's end.

**Test.** `OneTimelineTest.aChangeAfterALongRestEndsAnMp4WithBFrames`, which failed without the fix.

**Cost.** The edit list is read once more. Only such a file has its last group read.

**Not tried.** Such a clip without an edit list.
