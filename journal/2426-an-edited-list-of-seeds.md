# An edited list of seeds voided the founding mark

> Bug, [replication](areas/replication.md).

**Found** by a test of the mark. With their volumes missing and their list in another order, the seeds founded a second cluster.

**Cause.** The mark counted only for the same text of the list.

**Fix.** It counts if the lists share a seed. A lab that discards its data now deletes the marks too, without which a second demo waited in vain.

**Tests.** `FirstMapFetcherTest` and `DiscardedLabTest`. **Cost.** None.
