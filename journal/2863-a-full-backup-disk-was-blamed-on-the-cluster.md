# A backup blamed the cluster for its own full disk

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. With no room for one object, `backup` tried for five minutes, said that the cluster could not read it, advised deleting it, and completed a backup without it.

**Cause.** The HTTP library wrote the file, and reports a failed write just as it does a reply that is cut off. That is how damage in an object shows.

**Fix.** The command writes the file itself. A failure of that ends the run at once with the system's own words, and no backup is completed.

**Test.** `BackupRunTest.aFullDiskOfItsOwnIsNotBlamedOnTheCluster`.

**Cost.** The bytes are copied once more in the command's memory.
