# `revive` succeeded and left a group down

> Bug, [replication](areas/replication.md).

## How it showed

A reader of `Revival` suspected it, and the author showed it in a test. A shard's last copy was damaged. `revive` reported that no group was down to a last copy, and the shard stayed down.

## Cause

A group that could not be revived was passed over just like one that had no need.

## Fix

At the end, each group that may have stopped for want of the named nodes, and was not revived, must have a node that says it leads. Otherwise `revive` fails and names them. The others stay revived.

## Test

`RevivalTest.aRevivalFailsIfItLeavesAGroupWithoutALeader` was seen to fail without the fix. Two older tests name all three holders of a shard that they do not use, and expected success. They now expect a failure that names only that shard.

## Cost

Such a failure takes 8 s more. A settled group that keeps a majority without the named nodes is not looked at, and a revived one is taken to elect its only voter.

## What was tried against it

A tester read the two changed tests. Each still checks that the shard in use is served, and that only the other is named. In more than a dozen runs on real nodes, `revive` gave this failure once, while a rebooted holder waited for `trust`. A damaged last copy was not tried on real nodes.
