# `undelete` was silent about deletes that had gone

> Bug, [store](areas/store.md).

An outside test of backups found it. Kept deletes expired, the operator enabled versioning, and `undelete` exited with 0 without half of the photos.

**Cause.** It went by the bucket's present versioning. A restored cluster has no kept deletes, and did not say so either.

**Fix.** A bucket notes since when versioning has been enabled, and a backup carries that. Only deletes after that time are exempt. A restored bucket's deletes count as gone up to its creation.

**Shown by** `UndeleteTest`. **Cost.** Enabling versioning is one more change of the catalog.
