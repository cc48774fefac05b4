# Video was converted by the colours of its first frame

> Bug, [media](areas/media.md).

An outside test of the media functions found that (32, 192, 64) became (6, 176, 53) after a join of clips with another matrix and range.

**Cause.** The table that brings video to BT.709 was made once for a part.

**Fix.** It is kept with all that decides it: matrix, range, primaries, transfer and peak light. A frame that differs in any gets a new one.

**Test.** `ChangingClipsTest.everyPieceOfAJoinedClipKeepsItsShapeAndColours`.

**Cost.** A comparison for each frame.

**A report that did not repeat.** The same test saw (47, 217, 68) in the stream of a clip whose colours only its container names. That is just what our right BT.709 gives when it is read as BT.601. `coloursThatOnlyTheContainerNamesCount` passes with no change.
