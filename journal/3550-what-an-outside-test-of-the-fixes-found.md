# What an outside test of the fixes found

> Bug, [store](areas/store.md). Kept deletes can go too early, and other finds of an outside test.

The fixes of entries 3200 to 3261 and 3300 onwards were tried by somebody who had written none of them, at addd41d2. Every find was run on real nodes.

| | The find | State |
|---|---|---|
| 1 | **`undelete` can destroy what it is restoring.** It copies bytes, so it needs room for each object twice. With 78 deleted objects of 10 MiB on half-full disks of 2 GiB, the copies filled the disks, and that released all kept deletes. 38 came back, and 40 were lost | [Mended](3600-undelete-needs-no-room.md) |
| 2 | **One refused upload drops the kept deletes.** A single PUT that was too large got 507, with the disks 89% free before and after. All 10 kept deletes were gone. By reading, a refused cache copy does the same | Mended |
| 3 | With versioning suspended, `restore --prefix` replaced a null version that lay under a delete marker | Mended |
| 4 | In that same state a plain DELETE keeps nothing, and `undelete` says "1 unchanged" | Mended |
| 5 | A delete with `versionId=null` can be undone in a bucket without versioning | Harmless |
| 6 | The outputs `outs//{key}`, `outs/./{key}`, `outs/{key}/` and `outs/{key}"` are accepted, and write odd keys | Mended |

Finds 1 and 2 used `store.keep_replaced=5s`. By default they need deletes that are ten minutes old.

**What held.** Odd keys, tags, checksums and objects from parts survived `undelete` and `restore --prefix`. A bucket that was made again got back only its own keys. Jobs passed over deleted
objects, also those that were written again. After an unmount, a restart and a remount, 40 of 40 objects were readable. Damaged and throttled backups were not tried.

**Tests that are weaker than those they replaced,** by reading:

- `TriggerCheck` excuses a missed version after any later delete, and never checks that nothing commits after a delete.
- `SelfMoveTest` lacks s3cmd's move in parts, rclone's changed times and copies in parts, a source that is named by its version, and a suspended bucket.
- `BackupTest`'s check for 404 now follows `--verify`, so it proves nothing. `PartialRestoreTest` covers the new rule.
- `RetiredCopiesTest` checks only the length of a damaged copy that is chosen, and does not replicate from it.
- `JobsTest` no longer races a write with its delete.

All five have those cases now. One gap is left: amid faults, calls may begin out of order, so `TriggerCheck` then still excuses a missed version after any later delete.
