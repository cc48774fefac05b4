# A damaged manifest stopped every later backup

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**Cause.** A run read the newest manifest for its cluster's id.

**Fix.** It names the damage, and goes on to an older one. `--keep` does not count such a backup. The first fix left `--keep` failing, which the tester's script showed.
The second still counted a backup with a damaged list, and removed a sound one in its place, which a test of the fix found.

**Test.** `BackupTest`. **Cost.** None.
