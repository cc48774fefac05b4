# Locks left delete markers

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** In a bucket with versioning, each lock that a function took and removed left a delete marker, and the bucket could not be deleted.

**Cause.** Such a lock is committed as a deletion, to raise its number, and every deletion made a marker.

**Fix.** A commit's delete of a key that it knows to be absent leaves only a tombstone, and the key's history stays as it is.

**Test.** `OvertakenCallsTest.aLockThatCameAndWentLeavesNoDeleteMarker`.

**Cost.** None.
