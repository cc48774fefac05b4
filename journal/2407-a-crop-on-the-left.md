# What a stream crops on its left was shown

> Bug, [media](areas/media.md).

**Found** by an outside test of media: a clip of 240 pixels gave a preview of 280.

**Cause.** FFmpeg rounds that crop down to keep its rows aligned, unless it is given `AV_CODEC_FLAG_UNALIGNED`.

**Fix.** Every decoder of a container, and that of HEIC's tiles, has the flag. The own decoder of stills leaves such tiles to FFmpeg.

**Test.** `OddlyMadeMediaTest`, for clips. No test has such a HEIC. **Cost.** None.
