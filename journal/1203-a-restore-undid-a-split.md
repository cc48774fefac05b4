# After a restore, a shard that was split off later stayed down (mended for splits, open for moves)

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools found it: see [entry 688](688-a-later-map-founded-shards-empty.md). Every storage node is restored from one backup, and a later map survives on another node.

## Cause

The map sends the upper half to a child that is on no disk. Its keys are in the parent, which has not heard of the split.

## Fix

The parent's leader makes the split again, if the child's voters are its own and all say that they have nothing: see `UndoneSplit`. Entry 688 ruled that out because a shard could not tell a sibling from a child. The map now marks children.

## What is still open

A shard that moved after the backup has its data on nodes that the map no longer names. The map takes no report with a lower index than it has, since that is what keeps a deposed leader from misleading it.
A new era would outrank it, but nothing begins one without an operator. The old leader could instead move the shard to where the map has it. That means changing members while the map names other voters,
which `Move` forbids because files are sent by the map, and the map would go on ignoring its reports. Neither was built. No data is lost, and restoring again with the other nodes emptied ends it.

## Test

`LaterMapTest.aChildThatWasBornAfterTheBackupServesWhatTheBackupHolds`, with one node and with three, was seen to fail without the fix. The test of a move is now expected to fail, and still checks that the shard is not served empty.

## Cost

None was measured.

## What was tried against it

A tester ran the case of entry 688 again on real nodes, with three splits after the backup. All 100 objects were read, and the cluster settled with 15 shards. The changed tests ask for more than before. A restore of only some nodes was not tried.
