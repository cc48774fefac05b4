# A late send of a restore brought a function back

> Bug, [store](areas/store.md).

It was suspected beside [5526](5526-a-late-send-of-a-restore-undid-a-delete.md). `restore` gives up on a slow node and sends the entry to another. The first send went on after the restore had ended, and deployed a function that had been deleted since. By reading, a bucket's old policy or rules could return in the same way. Keys, presets and triggers were safe.

**Cause.** Only those were checked against the end of the restore in the transaction that wrote them. The others were checked when their request began.

**Fix.** A function is checked once its deployment has its number, after which every later change overtakes it. A bucket takes many transactions in several classes, so `CatalogGuard` puts the check into each one that the request makes.

**Shown by** `PartialRestoreTest.aSendOfAFunctionThatOutlastsTheRestoreUndoesNoLaterDelete`, and `CatalogTest` for the guard. No test holds a bucket's send up.

**Cost.** One more read of the catalog for each function.
