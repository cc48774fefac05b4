# A restore dropped a function's grants

> Bug, [store](areas/store.md).

An outside test of backups found it. A confined function's module was damaged in the backup. After the restore and a new deployment it could write to every bucket.

**Cause.** Settings without code were restored only under a name that was free, and `init` deploys the shipped functions.

**Fix.** A restore always replaces the function's record.

**Shown by** `PartialRestoreTest`. **Cost.** The namesake stops serving until the function is deployed again.
