# A damaged manifest stopped every later backup

**Found** by an outside test of the operator's tools.

**Cause.** A run read the newest manifest for its cluster's id.

**Fix.** It names the damage, and goes on to an older one. `--keep` still removes nothing while a backup that it should keep is damaged, and exits with 1 after making the new one.

**Test.** `BackupTest`. **Cost.** None.
