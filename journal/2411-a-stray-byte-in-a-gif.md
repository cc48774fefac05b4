# A GIF was refused for a stray byte after its last frame

> Bug, [media](areas/media.md).

**Found** by an outside test of media. FFmpeg and libvips read it.

**Cause.** Any unknown record was an error.

**Fix.** An unknown record ends the file if too few bytes are left for a frame's header. Passing over stray bytes anywhere was the first idea. A frame with a damaged first byte could then have passed for the end.

**Test.** `OddlyMadeMediaTest`. **Cost.** None.
