# A HEIC or AVIF whose alpha has another size was refused

> Bug, [media](areas/media.md).

**Found** by an outside test of media. libheif reads such files. Its release 1.15.1 drops the alpha, and its later source scales it.

**Cause.** A check took it for damage.

**Fix.** The plane is decoded at its own size, and stretched over its colours, whether those are the whole picture or a tile. A WebM with such an alpha is still refused.

**Test.** `OddlyMadeMediaTest`. **Cost.** Two more planes in memory, for such files only.
