# A clip that its container crops was squeezed

> Bug, [media](areas/media.md).

An outside test of the media functions found that a square was 0.55 times as wide as it was high in a Matroska clip with `PixelCrop`, and in an MP4 with `clap` and no `pasp`.

**Cause.** The size for showing is that of what the crop leaves, and the demuxers divide it by the whole frame's. Matroska's crop was not read at all.

**Fix.** `clip/crop.c` reads both, and derives the shape of pixels from what is left. It reads Matroska's elements itself, since FFmpeg 5.1 does not pass them on.

**Test.** `ChangingClipsTest.theSizeForShowingIsThatOfWhatACropLeaves`.

**Cost.** A walk over a Matroska header that has just been read.
