# `probe` counted an MP3's delay and padding

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions: 14,184 ms for a recording of 14,000 at 8 kHz, and not marked as an estimate.

**Cause.** The demuxer's length is that of all frames. Players drop the samples that the encoder's tag names, and so does `transcode`.

**Fix.** `probe` reads the tag with the code that `transcode` uses.

**Test.** `ProbeTest.anMp3sDelayAndPaddingDoNotCount`.

**Cost.** The tag is read once more.
