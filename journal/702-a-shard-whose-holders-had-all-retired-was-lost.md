# A shard whose holders had all retired could not be revived

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 402](402-two-restored-holders-need-a-revival.md) admitted it. It is also what an ordinary restore leads to. Five real nodes were backed up in turn, a few seconds apart, and all were restored. Four retired, since the
last backup remembered more of each. Every shard without a replica on the fifth then had its data on three disks, and no command could use it.

## Cause

`revive` looked only for a surviving voter. A retired node is another member, and nothing read its `retired/` folder.

## Fix

For a group whose voters are all named as gone, `revive` asks every node what retired voters left on its disk. The node with the newest log takes a copy, and is revived from it as any survivor is (`RetiredCopies`).
The map's group comes first, since no node can join without it. Object files need nothing, because a node keeps them until their shard disowns them.

Two faults were found on the way:

- A copy can be frozen for a split whose founders are all gone, and nobody finished that. Its leader now seeds the child into the retired folder if it is not there, and ends the split. The child is then revived like any other.
- A repeat of the command, while the node that had revived a shard was down, revived it again from an older copy, since that node has a name that was given up. It is now waited for, until the map declares it lost.

## Test

`RetiredCopiesTest` has the newest copy, the repeats, a frozen parent and a missed split. The repeat was seen to fail without its fix. `LastCopyTest.aClusterWhoseNodesHaveAllRetiredIsRevivedFromTheNewestCopies` has real nodes and the map's group.
All four were later seen to fail on the old code, in which such a group has no heir.

The five nodes, after `trust` for the fifth and two calls of `revive`, were settled in 48 s. All 80 objects from before the first backup were read, and each of the 50 later ones was whole or absent.

## Cost

A new call, and new fields in `Revive` and `Revived`. Each such group takes about 2 s on its node, so the command may have to be repeated. If a group has no voter left, it waits up to 8 s more for silent nodes.
A group that has a surviving voter still goes on from that, even if a retired copy is newer.

## What was tried against it

A second reader found [four ways in which a newer copy was passed over](902-a-revival-passed-over-newer-copies.md). A crash in the middle of taking a copy lost nothing, with a segment missing or cut short,
since the retired folder is only linked and read (`aCrashWhileACopyIsBeingTakenLosesNothing`).
