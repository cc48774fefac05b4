# An MP3 below 64 kbit/s was late, and too long

> Bug, [media](areas/media.md).

**Found** by an outside test of media: the sound came up to 138 ms late.

**Cause.** LAME leaves out the tag that names its delay if that does not fit into one frame.

**Fix.** Such rates are asked for as an average whose least and most are the same. LAME then gives the tag a larger frame. Writing that frame here would have meant a second copy of the tag's layout.

**Test.** `OddlyMadeMediaTest`. **Cost.** These files have other bytes, and a few hundred more. Their tag calls them variable.
