# A walk and a match both took one write

> Bug, [invocations](areas/invocations.md).

**Found by** a review of the documented limits. A trigger with `existing` could act twice on a write whose node lacked the catalog.

**Cause.** Such a write queues an unmatched event, which is matched against a later catalog. If the trigger was made in between, its walk took the version too.

**Fix.** The event records its shard's generation. A match leaves out a subscription whose walk began in a later one, or has yet to begin here.
Deletes are matched as before, since no walk takes them. Queueing for the walks at the write would not do, since the duplicate is of a write from before the walk.

**What is left.** An unmatched event that V47 or an earlier format queued has no generation, and is matched as before.

**Test.** `WalksTest.aTriggerTakesEachVersionOnceThoughItsWriterLackedTheCatalog`.
