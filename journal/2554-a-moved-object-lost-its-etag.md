# An object that moved to `recovered-ID` got a new version, time and ETag

> Bug, [clients](areas/clients.md).

**Found by** an outside check of [1548](1548-an-object-belongs-to-its-buckets-id.md).

**Cause.** The move was a plain put. It also went through a key's old versions from the newest on, which turned their order round.

**Fix.** It writes as a restore from a backup does, and asks for the object's own number. Old versions are copied from the oldest on, within each batch of 64 rows.

**Left.** A key's numbers only rise. So a copy gets a higher one if its new shard was revived since the object was written, or if a later version of the key got there first.

**Tests.** `BucketsTest.aMovedObjectKeepsItsEtagAndTimeAndItsVersionUnlessItsNewShardIsPastThat`. That an unreadable object holds up no other had been mended without a test, and now has one beside it.

**Cost.** An object that cannot keep its number is uploaded twice.
