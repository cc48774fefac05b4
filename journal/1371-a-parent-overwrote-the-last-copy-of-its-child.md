# A parent overwrote the last copy of its child (mended if the sleeper has the map)

> Bug, [replication](areas/replication.md). A parent overwrote the last copy of its child (mended if the sleeper has the map). Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md).

## How it showed

The author of [entry 1206](1206-a-child-was-revived-empty.md) left it open. A holder slept through a split, the parent alone was moved, and the child's other two holders were lost.
The sleeper woke, and the parent's leader brought it past the split. That dropped the child's keys, and `revive` made the child empty.

## Cause

A replica lets go of a child's keys because a majority of the founders has them. Nothing asked whether they still do.

## Fix

A replica that has the keys of a child whose own replica on that node is empty takes no entries or snapshot, and is not deleted, while no other voter of that child answers: see `StrandedChildren`.
A leader that is such a voter is not asked, so an ordinary sleeper catches up as before.

## What is still open

The sleeper knows of the child only by its map. It may catch up before that names the child, or the others may be lost after it has caught up and before they have sent it the child.
Only a copy that is kept at every missed split would cover both. That was thought through and not built: the thread that applies entries would have to make it, and it would take the room that the child's snapshot needs.

## Test

`SplitsTest.aParentThatHasKeptItsMajorityDoesNotOverwriteTheLastCopyOfItsChild` was seen to fail without the fix. `aSleeperThatHasNotHeardOfTheSplitKeepsTheLastCopyOfTheChild` is expected to fail.
No test covers the deletion.

The race that entry 1206 found by reading was forced, in a build whose upkeep makes no replica of the child. Its test then failed with the same message without that entry's last fix, and passed with it.

## Cost

A parent that needs the sleeper for its majority stays down with its child, until another holder of the child returns or `revive` is run. Each append looks through the node's groups, which was not measured.

## What was tried against it

Another tester ran each of these once on real nodes, and found no new bug.

- Under load, a node slept through splits and a drain. It returned alone, as another was killed, as another was paused, and in a restart of all. The cluster settled each time, with every object.
- A sleeper returned after two other holders had died halfway through a drain, in clusters of four and of six. When one of them came back, every object was read, with no revival.
- The same, with `revive`. No object got 404, where the code from before entries 1350, 1370 and 1371 lost 14 of 200 and 2 of 300. With six nodes the sleeper was ready for 15 s beforehand, and took its parents' snapshots only after the revival.

With six nodes, the first `revive` said that the sleeper was not ready, and a repeat succeeded. The older code did the same. The refusal to delete was not singled out.
