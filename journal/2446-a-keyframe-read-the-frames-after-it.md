# A preview of a keyframe read the frames after it

> Bug, [media](areas/media.md).

**Found by** `PreviewTest.readsASmallPartOfALargeClip`: 4.2 MB were read where 2.8 are allowed.

**Cause.** To notice a clip whose times are those of decoding, a preview reads up to 17 frames on, until times go back. Without B-frames they never do.

**Fix.** Nothing is reordered across an IDR frame of H.264, so reading stops there. Other frames of a clip without B-frames still cost those reads.
