# A compute node that had kept its old replicas waited for ever

> Bug, [replication](areas/replication.md).

## How it showed

A tester of [entry 1262](1262-a-kill-hid-that-a-node-had-been-a-compute-node.md) reran the case of [entry 1034](1034-a-former-storage-node-waited-for-old-witnesses.md) on real nodes with busy cores. The node waited for its drained witnesses, and moves to it kept failing.

## Cause

Its replicas had all moved away before its disk was cleared after the restart. A compute node runs no rounds, so it was never cleared, and only a cleared disk deletes replicas.
Both earlier fixes applied only to a node without any.

## Fix

Replicas on a disk that has not been cleared no longer count, once the map gives the compute node no group. It leaves `witnesses-lapsed`, and retires when it stores again.
The file is passed over if the node has replicas and its map makes it a voter.

## Test

`ChangedRolesTest.evenIfItsReplicaMovedAwayBeforeItsDiskWasCleared` timed out without the fix.

## Cost

Such a node joins as a new member even if its witnesses are all there. Until then it still keeps the old replicas, which take room and take part in nothing.

## What was tried against it

Another tester reran the forced case once on real nodes. The compute node left the file and deleted nothing, and the cluster settled once it stored again.
