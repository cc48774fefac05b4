# A call that writes 9,000 objects to an indexed bucket times out

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of the core. With a full index, on three nodes that shared four cores, it failed as `timed_out` in 2 of 2 runs. Without the index it took 3.6 s. 3,000 objects took 6.4 s against 1.5 s.

**Cause,** by reading. `UploadingEncoder` announces each name by itself, though `NameIndex.add` takes batches. `BucketIndexes` remembers only 2,048 names, so each attempt starts over.

**Fix.** A commit's writes to one bucket share one pass (`SharedPass`), which announces all their names together. If a shard fences that pass, it is renewed once, and the names are again announced together.

**Test.** `IndexedListingTest.aCommitAddsItsNamesToTheIndexInBatches`. **Cost.** None is known.
