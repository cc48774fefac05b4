# `--keep` counted a damaged backup

> Bug, [store](areas/store.md).

An outside test of backups found it. Photos were edited before the second backup and deleted before the third. The second's files were damaged, and `--keep 2` removed the first, so no photo was left.

**Cause.** Content was taken to be shared with the newest backup, which had seen to it.

**Fix.** Before anything is removed, it reads what each counted backup has and the newest lacks, and the newest's successor of each version that is to go. Reading every file would make each nightly run as long as a restore, and the cluster can still mend the rest.

**Shown by** `BackupRunTest`. **Cost.** It reads what has changed within the kept backups.
