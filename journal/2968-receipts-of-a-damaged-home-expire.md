# The receipts of a home that damage has stopped expire

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the fix in [entry 2861](2861-a-late-revival-missed-receipts.md).

**How it shows.** A lone node's home lost its open log segment, and was down for nine times `invocation.keep_records`. `revive` listed no call, and a resend appended a second time.

**Cause.** A shard keeps the receipts of the homes in `PeerSuspicion.silentRanges`, which asks only whether their nodes answer.

**A fix, not yet tried.** Drop a receipt only once its home has answered after the receipt's time was up.

**Test.** None stops a home by damage. `RevivedShardsTest.aCallThatItsHomeHasAsUnfinishedListsItsWritesHoweverOldTheCopyIs` shows what expired receipts cost, and is expected to fail.

It was mended in [entry 3060](3060-receipts-wait-for-their-home.md).
