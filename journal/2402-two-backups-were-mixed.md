# A restore mixed two backups

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**How it showed.** A restore of Tuesday's backup was stopped, and one of Monday's then said "is restored". Of 400 objects, 34 gave 404 and 33 had Tuesday's bytes.

**Cause.** A bucket remembered which bucket it was restored from, but not which backup. A restore only adds, and passes over a key whose history begins as its own does.

**Fix.** The bucket remembers the backup, and a cluster that has a part of one refuses another, naming the first. One mark for the whole cluster was the first idea. It would have tied a cluster to a backup
of which nothing had been restored.

**Test.** `BackupTest`, which had itself mixed two backups of the same objects. **Cost.** None.
