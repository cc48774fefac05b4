# A node that outlives a restore stops shards that moved or split (open)

> Bug, [store](areas/store.md).

**Found by** an outside test: see [688](688-a-later-map-founded-shards-empty.md). It had lost its expected failure when `revive` without names became the cure.

**Cause.** Every node adopts any map with a higher epoch, and the map's group then commits it. Nothing in a map says which history it is from.

**No fix was built.** These were thought through:

| Option | Why not |
|---|---|
| Adopt no map that is ahead of the log of the map's group | Most nodes have no replica of that group, and must take maps while it has no majority. Once the restored log has reached the same epoch, the two maps cannot be told apart |
| Give the map a new epoch at the restore | Nodes that are all restored together take it for a power cut |
| Revive such shards unasked | A shard whose disks have gone back looks the same if only some nodes were restored, and then a later copy may yet return |

**Test.** `LaterMapTest.aShardThatSplitAfterTheBackupNeedsNoRevival` is expected to fail.
