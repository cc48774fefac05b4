# `undelete` did not see a restored prefix

> Bug, [store](areas/store.md).

An outside test of the operator's tools found it. `undelete` to a moment before `restore --prefix` left the restored objects, and exited with 0.

**Cause.** A restored version has an old date, so its history said that it had been there all along.

**Fix.** It notes that it was absent until its put, and the marker before it ends then. `undelete` prefers a version that was there at the time. Dating it anew would have lost the date that a restore keeps.

**Shown by** `PartialRestoreTest`. **Cost.** Nothing.
