# `undelete` took a version that had come back for current all along

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. Put v1 and v2, note the time, delete v2 by its id, and put v3. `undelete` restored v1, and reported success.

**Cause.** A version that becomes current again forgot when it had been replaced.

**Fix.** It keeps its absence: from when it first gave way until it last came back. For a time within that, the object is named and left alone. Backups carry it.
Refusing every version that has come back would need no field, but would also refuse the times at which it was current.

**Test.** `BackupTest.undeleteKnowsThatAVersionWhichCameBackWasNotCurrentAllAlong`. **Cost.** Two numbers in such a version's row. One that came back under a released format has none.
