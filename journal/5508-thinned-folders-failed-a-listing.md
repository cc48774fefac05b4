# Thinned folders failed a listing

> Bug, [store](areas/store.md).

An outside test of origins found it. With one object deleted in each of 300 folders, every listing with a delimiter failed after 7 s.

**Cause.** Each such folder was listed in turn, to see whether it still had an object.

**Fix.** Eight are asked at once, for a few keys each, and the page ends where it is full or half of its time is up.

**Shown by** `OriginTest`. **Cost.** Such a page may be short.
