# What had not been copied could not be undeleted

> Bug, [store](areas/store.md).

Outside tests of origins and of backups found it. `undelete` restored 0 of 20 such objects and exited with 0. With versioning it took overwritten ones for new, and hid them.

**Cause.** A write to a key that only the origin had kept nothing of that object.

**Fix.** The write leaves a number free for it, and notes that in the key's row for the origin. A copy that arrives later takes that place, as a kept delete or as the oldest version. `undelete`, a backup, a request that names a version, and `copy_rest` fetch such objects. With versioning a write first waits up to 2 s for the copy, so histories are usually whole at once.

| Option | Why not |
|---|---|
| Every write copies first | A batch of deletes would download gigabytes, and no write would work while the origin is down |
| `undelete` removes the row, and the origin answers again | That ends with the following, and gives no versions |
| A versioned write never waits | Each new key would seem to have had a predecessor |

An object that the origin refuses, or gives only damaged, is left, since writing its key is the remedy for such an object. The record then has the date up to which `undelete` must exit with 1. A removal and the upgrade from V51 set it too.

**Shown by** `DisplacedObjectsTest` and `MovingFromMinioTest`. **Cost.** With versioning, a key's first write asks the origin, and waits up to 2 s. `copy_rest` downloads what was deleted in the last day.
