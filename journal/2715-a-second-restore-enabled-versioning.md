# A second restore enabled a suspended bucket's versioning

> Bug, [store](areas/store.md).

**Found** by an outside test's reading of the code.

**How it showed.** On a real node, a bucket was begun, finished as suspended, and begun again as by a second run. It was left enabled, and once the first run ends the second is refused.

**Cause.** Beginning a bucket always enabled versioning.

**Fix.** It does so only if versioning was never set, within one change of the catalog. A check before the change would have left the race.

**Test.** `BackupTest.aRestoreThatBeginsLateLeavesAFinishedBucketSuspended`.

**Cost.** None.
