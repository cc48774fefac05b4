# A key that was deleted as the copy ended came back

> Bug, [store](areas/store.md).

An outside test of origins found it. A delete got 204 just as the bucket became `done`, and a later read copied the object again.

**Cause.** A node that knew of the end deleted without a row, while others still followed under their leases. The fence came 2 s later, or never.

**Fix.** A bucket's record of its origin now outlives the following, even a removal. A delete in such a bucket raises the shard's fence to its own revision. A merged listing checks at its end against the latest catalog, and not a lease, since it would otherwise show the deleted key.

Raising the fence for every delete was rejected: a node that cannot reach the catalog would lose its writes to all buckets of that segment.

**Shown by** `OriginDeletesTest`. **Cost.** One read of the fence for each delete in such a bucket, and one message for each page while it follows.
