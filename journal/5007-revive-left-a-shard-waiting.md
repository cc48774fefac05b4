# `revive` left a shard waiting for an entry that was lost

> Bug, [replication](areas/replication.md).

**Found by** reading, in [3400](3400-holders-are-each-others-witnesses.md). Two followers lose the ends of their logs in a power cut, and their leader's disk is lost. Their witnesses know that they held more, so they elect nobody.
`revive` took them for a majority that could, and did nothing.

**Fix.** A node tells a revival the same floor by which it votes. Commit a07e5c1f had that, and it went with that commit's revert.

**Test.** `PowerCutTailTest.andARevivalEndsTheirWaitIfThatLeaderIsLost`.
