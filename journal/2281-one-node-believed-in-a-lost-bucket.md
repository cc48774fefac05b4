# One node went on believing in a lost bucket

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools. A revival lost a bucket's creation. A compute node that had kept running still listed the bucket, and confirmed 20 puts to it.
Once the bucket was made again they gave 404, and reached `recovered-ID` only after a restart. That node also obeyed a lost key and a lost public policy.

**Causes.** The node's segment had a higher revision than the revived primary's, so no renewal replaced it. And `OrphanCollector` went through each shard once, so it missed what was written behind it.

**Fix.** The decided catalog of [2280](2280-a-lost-deletion-came-back.md) has higher revisions than any that were lost, so the next lease replaces them. Every node renews as soon as its map shows a revival.
The collector's pass begins by fencing its shard with those revisions, so even a node that is cut off from the catalog adds no orphan afterwards.

Two more faults of the collector were found by reading. An object that could not be read stopped its shard's pass for good; it is now passed over, and the pass repeated.
And a shard that heard of its own revival before that of the map's group made no second pass, since it went by the later of two eras that are equal.

A report that a write to a remade bucket destroys the lost object of its key was already mended: the shard keeps that version until it has moved.

**Tests.** `CatalogRecoveryTest.aNodeThatSawALostEntryGivesItUpWithItsNextLease`, and in `BucketsTest`, `aNodeThatStillBelievesInALostBucketAddsNothingBehindTheCollector`.

**Cost.** One small command for each shard and holder, at each start of a cluster that has ever been revived.
