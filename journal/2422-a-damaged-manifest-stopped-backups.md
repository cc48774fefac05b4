# A damaged manifest stopped every later backup

**Found** by an outside test of the operator's tools.

**Cause.** A run read the newest manifest for its cluster's id.

**Fix.** It names the damage, and goes on to an older one. `--keep` does not count such a backup. The first fix left `--keep` failing, which the tester's script showed.

**Test.** `BackupTest`. **Cost.** None.
