# A job took an object that was made after it, once that was undeleted

> Bug, [store](areas/store.md).

**Found** by an outside test of the core: 4,001 invocations for 4,000 objects.

**Cause.** A version took its key's generation from what it replaced, and a delete marker has none.

**Fix.** A version that replaces a marker keeps its own. **Test.** `WalksTest`. **Cost.** None.
