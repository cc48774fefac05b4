# Only an operator knows a disk

> Bug, [store](areas/store.md).

[5521](5521-a-bare-mount-point-became-a-disk.md) left this open: on a first start, a bare mount point inside a third file system took files, which the later mount hid.

**Cause.** `/srv/a` without its disk looks just like `/mnt/a/driftwood` with one. Asking that the folder be a mount's root, or alone on its file system, still fails in a container, where every volume looks so.

**Fix.** No folder is labelled without the file `new-disk`. The guess and the notion of a first start are gone.

**Test.** `DiskSetTest.aMountPointWithoutItsDiskTakesNoFilesOnAFirstStartEither`, now on a third file system.

**Cost.** One step for each further disk of a new node. Without it the disk counts as failed, and the log says what to do.
