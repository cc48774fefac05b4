# Rare primaries in HDR, and other parts that were dropped

> Bug, [media](areas/media.md).

**Found by** an outside review of this journal, in entries 1580 and 1582.

**HDR with primaries other than BT.709, P3 and BT.2020** was taken for BT.709, so its colours were wrong. The tone mapping now has a matrix for each of H.273's, computed from its chromaticities.
`ColoursTest.hdrWithRarePrimariesKeepsItsColours` compares six of them with zimg's conversion, and fails for each without the fix. XYZ is not tested. It costs nothing.

**Gain maps** stay ignored. The picture that they come with is the one that is meant for an ordinary screen, which is what we make.

**The alpha layer of HEVC and the sequence of a HEIC are still dropped**, and no decoding of them was attempted. FFmpeg 5.1 has no such layer, and our reader of sequences takes one frame for each sample,
which HEVC's reordering breaks. Refusing both would be easy, but would take away previews and thumbnails that the documents promised, and that look as they do in most browsers.
They are a known issue, which `UndecodedPartsTest` shows.

**Damage that passes, and filler that is refused,** had been moved to the limits, and their eight tests deleted. They break promises, so they are known issues again, with the same tests.
Entries 460, 461, 463, 650, 651 and 983 say why a damaged file and a whole one can be the same bytes. Nothing new was tried.
