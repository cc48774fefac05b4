# A witness that was restored too cleared a restored node

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 158](158-what-cannot-be-told-apart.md) called it impossible to catch. A node and its witness were restored from copies of their folders, both machines rebooted, and a saved write was lost.

## Cause

The proof takes the disks to be the same as after a power cut. That holds for images, but not for copied files, and nothing looked.

## Fix

A node [knows that its folder is a copy](381-a-backup-of-a-cluster-of-one-with-its-old-settings.md), and counts that in its ledger. Each record that it keeps as a witness has the count from when its subject last
told it everything. One with an earlier count may still accuse, but otherwise counts as a lost witness does: all the others must answer, and so must all the node's peers.

That was too strict for a node whose own folder is no copy: `OldDisksTest.witnessesThatWereDeclaredLostCannotReturnAndUndoAWrite` waited for ever. Such a node takes a copy's word once that has been cleared.

## Test

`CopiedFoldersTest.aWitnessThatIsRestoredTooDoesNotClearANode` was seen to fail when no file counts as a copy. `aClusterWhoseFoldersWereAllMovedStartsOnceEveryNodeIsUp` shows that copies still start.
The case in `WitnessLimitsTest` now keeps the ledger's file, as an image would, and is still expected to fail.

## Cost

Nodes that start together on copied folders need every node, where they could do without one.

## What was tried against it

A second reader looked for copies that wait for each other for ever. They do only if one of them also has an emptied replica, which could hide a lost write. That was by reading.
