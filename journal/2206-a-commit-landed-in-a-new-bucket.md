# A commit landed in a new bucket of the same name

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** A function copied a private photo within its bucket. Before it ended, the bucket was emptied, deleted and made again as a public one. The copy appeared there.

**Cause.** A run knew buckets only by name, and its writes were admitted at the commit.

**Fix.** The `ReadSet` keeps the id of each bucket from when the run first meets it, and a write to another bucket of that name fails as `write_rejected`. Noting the id at the first write would have
left the leak open, since a function reads long before it writes. The ids outlast a rerun.

**Test.** `OvertakenCallsTest.nothingOfADeletedBucketReachesTheNextOfItsName`.

**Cost.** A run's first read of a bucket consults the node's copy of the catalog, and renews its lease if that is quick. An attempt carries about 20 bytes for each bucket.
