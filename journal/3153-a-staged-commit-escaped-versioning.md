# A staged commit escaped versioning

> Bug, [store](areas/store.md).

**Found by** an outside test of the core, with no fault. A call's round stayed open for 3 s behind a reservation, and the owner enabled versioning meanwhile.
The round was decided after that had returned, and 16 to 18 of the 20 objects that it replaced kept no old version.

**Cause.** Enabling raised each shard's fence, which refuses later stagings. A row that is staged already carries the old setting, and cannot be refused when it is applied.
[Entry 3152](3152-a-job-passed-over-a-commit-that-was-not-applied.md) is the same mistake. Deleting a bucket and building an index waited for such rows already, and lifecycle rules stage none.

**Fix.** Behind its fence, each shard's staged rows in the bucket are waited for as a writer waits: a round that stays open for a second is aborted, and runs again under the new setting.
A shard for which that fails counts as missed, so a repeat asks only those.

**Cost.** One more query of each shard, and a wait for open rounds. `ManyShardsTest` counted one call for a missed shard, and now counts two.

**Test.** `BucketsTest.aRoundThatWasStagedBeforeVersioningDestroysNothingAfterIt`, which fails without the wait.
