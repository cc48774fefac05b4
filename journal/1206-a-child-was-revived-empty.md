# A child was revived empty, on the node that had its keys

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools found two ways on real nodes, with a survivor that had slept through a split. If it had also missed a move, 29 of 152 objects got 404 after `revive`.
And if two calls of `revive` overlapped while its disk was slow, 17 of 300 did.

## Cause

An empty replica is revived last, on the assumption that a parent with its keys has been revived and has split by then. But the parent may have been [passed over](1204-a-survivor-that-had-missed-a-move-was-not-revived.md), or be closed by the other call.

## Fix

An empty child is revived from any ancestor on its node that still has its keys. And a node runs one revival at a time.

## Test

Two in `SplitsTest`, one for each way, were seen to fail without the fix. The first failed once with it too: `revive` said that the child had no leader.
By reading, its empty replica had not been made yet, so a revival now makes it itself.

## Cost

A second call waits for the first. If the parent has kept its majority, its leader may replace the sleeper's copy before anybody runs `revive`, and the child then has no copy left: see [entry 1371](1371-a-parent-overwrote-the-last-copy-of-its-child.md).

## What was tried against it

A tester ran both cases again on real nodes, and 145 of 145 and 300 of 300 objects were read. With ten calls a second, most ran out of time while they waited for their turn.
If the parent had moved away from the sleeper, its copy was deleted before the child's turn came: see [entry 1350](1350-a-child-was-revived-empty-after-its-parent-had-moved.md).
