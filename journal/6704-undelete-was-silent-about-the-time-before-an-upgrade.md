# `undelete` was silent about the time before deletes were kept

> Bug, [store](areas/store.md).

It was a known issue. A cluster of 0.2.0 deleted objects and was upgraded. `undelete` for a time before that brought nothing back, and exited with 0.

**Cause.** A shard knew only of the kept deletes that it had dropped.

**Fix.** The map still has the format that the cluster was founded with. If that kept no deletes, each shard's leader tells it once when it began to watch it, and that counts as the date of a dropped delete. A shard that has dropped one has a later date already.

**Shown by** `StoredDeletes`, in the tests of upgrades.

**Cost.** Nothing recorded when a cluster passed through 0.3.0. So one that was founded earlier exits with 1 for any time before the upgrade to 0.4.0, though it brings back all that 0.3.0 kept.
