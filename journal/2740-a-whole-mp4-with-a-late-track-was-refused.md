# A whole fragmented MP4 was refused if a track began late

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients. `transcode`, and `preview` near the end, called such a file from GStreamer truncated.

**Cause.** [Entry 2618](2618-parts-of-media-are-honoured-or-named.md) compares the length in `mehd` with the tracks'. GStreamer counts the late start in `mehd`, but no track shows it, so adding the tracks' starts would not help.

**Fix.** `mfra` is written after the last fragment, so `mehd` is ignored in a file that has one. Into a pipe, GStreamer writes no `mfra`, but its `mehd` is then zero, so no wider margin is needed.

**Test.** `InterruptedClipsTest.aClipWithItsClosingIndexIsWholeWhateverLengthItStates`.

**Cost.** None. A file that overstates its length and has no `mfra` is still refused.

The same test found that a looping GIF of one frame is refused if it lacks its last mark. Accepting it was built and dropped: such a file is not whole, and an animation that is cut after its first frame has the same bytes.
