# After a restore, a later map had shards founded empty (partly mended)

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools backed up all storage nodes, let three shards split, and restored the backup. Every object could be read. Then a compute node started, with the map that it had kept.
8 to 16 of 100 objects got 404, and their files began to be deleted, while the cluster said `settled`. The author then found that a move after the backup does the same.

## Cause

Any later map is adopted. Its voters for a shard that they had never held each made an empty replica, and those elected a leader. Only the longer logs of other voters kept an empty replica from winning, and here there were none.

## Fix

An empty replica does not stand if the map shows that its group has committed entries, and an empty sole voter is not told that it is one. The map shows that for a group that has moved, by the index of its voters.
A split's child is now marked as one. Giving it its seed's index instead was tried, and stopped nodes, since a roster's index must be a configuration's.

## What is still open

[Entry 1203](1203-a-restore-undid-a-split.md) has since mended this for splits. For moves it stands.

Such shards answer 503 for good, although the old holders have their data. A parent cannot simply split again, since one that has never split does not know its range: shard 1 of two cannot tell its sibling from a lost child.
Nor can the later map be refused, since a revived map's group rightly takes one. A further split of such a parent drops the unreachable keys, which are then only in the backup.

## Test

Three cases of `LaterMapTest` read an empty shard without the fix. The fourth is expected to fail. In the tester's case those objects now get 503, and no file is deleted.

## Cost

A new format of the map.

## What was tried against it

A tester killed a cluster of one five times during or just after splits, grew it to three, revived it from one, split a revived shard and restarted it. Every sole voter led again, and no object was lost.
The restores were not repeated.
