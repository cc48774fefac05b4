# Simultaneous undeletes stopped each other

> Bug, [store](areas/store.md).

**Found** by an outside test's reading of the code.

**How it showed.** Three runs over 900 objects all exited with 1 and "does not exist".

**Cause.** A conditional write to a key that has just been hidden gets 404, and only 412 made the command look again.

**Fix.** After a 404 it looks again too, and fails only if the key's versions have not changed. If the second look finds the version of that time gone, the object now counts as unknown, and not as restored.

**Test.** `BackupTest.undeleteSucceedsThoughAnotherRunIsAlwaysAStepAhead`.

**Cost.** None.
