# A resumed pass ended the copy

> Bug, [store](areas/store.md).

An outside test of origins found it. The operator stopped `copy_rest` during a pass, the site wrote to the old store, and the last `--copy-rest` was `done` with 6,000 of 6,001 objects.

**Cause.** A saved pass was resumed whatever its age, and then counted as a whole one.

**Fix.** Each request draws an id, a pass notes the one under which it began, and only that one resumes it. A record of V51 gets an id from the map's leader, so its saved pass is dropped.

Two more ways to the same false `done` were mended with it. MinIO can end a walk early once it has forgotten the listing that a token names, so a pass lists its last page once more, from the highest key before it. And a request for the rest that came after `done` was answered with `done`. It now lists the origin once more, compares a sum of hashes with that of the last pass, and gets 412 if they differ or that takes over 7 s. Refusing every such request would have failed a client that only resends. Following again by itself would bring deleted keys back.

**Shown by** `CopyingTheRestTest` and `FollowingTest`. **Cost.** A repeated request starts the pass again, and each pass has one more listing.
