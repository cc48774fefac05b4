# One unreadable version or module stopped every backup

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**How it showed.** One of 20 files was damaged on its only holder. `backup` failed after five minutes, with no manifest, so none of the others could be restored.

**Cause.** Any failed download ended the run.

**Fix.** The backup is completed without those bytes, and its manifest names them. The command exits with 1 and prunes nothing, and `--keep` never counts such a backup. A restore of it does all that it can, names them, and exits with 1.
A cluster that is busy, or does not give out its catalog either, still ends the run, so an outage makes no hollow backup. Only the first loss is tried for five minutes and the others for 3 s, since a thousand lost files would otherwise take days.

**Test.** `BackupRunTest`.

**Cost.** A new field in the manifest, which may be absent. Backups pile up until the lost versions are deleted.
