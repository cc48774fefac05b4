# A job acted again on an object that was rewritten after a revival

> Bug, [replication](areas/replication.md).

**Found by** a review of [entry 2861](2861-a-late-revival-missed-receipts.md), by reading. It was shown on simulated shards, and not on real nodes, since it takes a copy that is a day old.

**Cause.** Where receipts are missing, an event fails without running if its version is from before the revival. A later version is a new event for a trigger. But a job acts once on an object, and its walk
finds whichever version is current. [Entry 2512](2512-a-job-acted-twice-after-a-revival.md) had mended the same mistake for receipts that are there.

**Fix.** All events of such a job count, whatever their versions.

**Test.** `RevivedShardsTest.rewritingItsObjectDoesNotLetAJobActAgain`, with a trigger as its control.

**Cost.** Those objects wait for a person too.
