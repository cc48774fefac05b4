# Wide pixels and crops were missed where no frame was decoded

> Bug, [media](areas/media.md).

**Found by** an outside test of the clients. An earlier one of the media functions had noted the crop.

**How it showed.** A DVD's or a camcorder's 16:9 clip got storyboard tiles of 4:3, a playlist that named other sizes than its segments had,
and a wrong width from `probe`. `probe` also said 320 of a clip that its own header crops to 240.

**Cause.** Without a frame we asked the container. An MPEG stream has no such header, and an MP4 or AVI may leave it out. FFmpeg fills that in by decoding, which we forbid it.

**Fix.** `read_frame_shape` reads the video's own header, for `probe`, playlists, storyboards and the decision to copy. HEVC's decoder tells it when it is opened.
We read the headers of H.264, MPEG-1, 2 and 4, H.263 and JPEG ourselves.

| Option, not built | Why not |
|---|---|
| FFmpeg's parsers | They give the size, but not the shape of pixels |
| Decode the first keyframe | `probe` shares its module with `thumbnail`, which would have to hold every video decoder. A damaged first frame would fail the whole playlist |

Still taken from the container alone: H.264 and HEVC in an MP4 whose parameters are only in its packets, and H.263's longer header.

**Tests.** `ProbeTest.pixelsHaveTheShapeThatOnlyTheVideoItselfStates` and `whatTheVideoItselfCropsAwayDoesNotCount`, and
`UnevenStreamsTest.widePixelsCountInThePlaylistAndTheStoryboard`. At first their MP4s passed without the fix: lacking `pasp`, FFmpeg works the shape out from `tkhd`.

**Cost.** A clip without parameters in its header has its first keyframe read.
