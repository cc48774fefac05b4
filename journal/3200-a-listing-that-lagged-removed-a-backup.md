# A listing that lagged made `--keep` remove the new backup

> Bug, [store](areas/store.md).

**Found** by an outside check with a mock store. One listing lacked the newest manifest, so the backup passed for unfinished and was removed with its content. The command exited with 0.

**Cause.** Pruning acted on an absence. The same kind was in three more places: a backup that seemed damaged stayed but did not protect its content, a place whose listing hid another cluster's backups was pruned later, and `complete` blamed another run when a listing lacked one of its own lists.

| Option | Why, or why not |
|---|---|
| Spare only the run's own backup | An older one within `--keep` would still go |
| Wait, and list again | No wait is long enough for every store |
| **Remove only what is older than N backups that were read and found whole** | Chosen. An answer that lacks something can only make it remove less |

Every backup that stays protects its content, and nothing is removed if any manifest names another cluster. A key that `restore --prefix` brought back can be in an old and a new backup and in none between, so a hidden folder could still cost its file. `S3Storage` therefore believes an absence only from two answers.

**Tests.** `BackupRunTest`, `S3StorageTest`. **Cost.** Twice the listings, which are a few for each backup. An unfinished backup stays until N whole ones are newer.
