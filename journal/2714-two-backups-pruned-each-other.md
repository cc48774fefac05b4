# Two backups with `--keep` could prune each other

> Bug, [store](areas/store.md).

**Found** by an outside test's reading of the code.

**How it showed.** In a test that orders the steps, a run that had completed took a later one for abandoned. It also removed old content on which a run that had written no list yet could rely.

**Cause.** Runs looked for each other only before the manifest, and a run was invisible for its first 5 s.

**Fix.** A run writes an empty list before it looks for content, and a run prunes only while it is the newest. `Backups.prune` says why that is enough. A lock file would outlive a killed run, and need a wall clock to expire.

**Test.** `BackupRunTest.aRunPrunesNothingOnceALaterOneHasBegun`.

**Cost.** One empty file for each backup. Pruning is left to the later run.
