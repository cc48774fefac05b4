# AAC in a transport stream had no rate or channels

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions, as a lead: `probe` left both out.

**Cause.** FFmpeg leaves them to the decoder of AAC, which `probe` does not hold. We read the header of ADTS only in a bare stream.

**Fix.** `probe` reads it from the track's first frame too, if that lies within 8 MiB.

**Test.** `ProbeTest.theSoundOfATransportStreamIsDescribed`. MP2 and AC-3 were right already.
