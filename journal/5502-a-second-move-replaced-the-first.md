# A second move replaced objects of the first

> Bug, [store](areas/store.md).

An outside test of origins found it. After `done`, the bucket followed another store with a key of the same name, and `copy_rest` replaced the object.

**Cause.** A copy did not say where it came from.

**Fix.** A copy bears a mark, and only an origin with that mark replaces it. The mark is a hash of the endpoint and the bucket, and stays if only the endpoint is changed while the bucket follows. The origin's id was the first idea. It would have left stale copies after `origin remove` and a new `origin follow` of the same store. Copies and followings of V51 both have the mark 0, so a move that spans the upgrade goes on. One that was already a second move then cannot tell the first one's copies from its own.

**Shown by** `CopyingTheRestTest`. **Cost.** About 20 bytes in each copy's row.
