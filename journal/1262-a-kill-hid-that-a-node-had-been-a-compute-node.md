# A kill hid that a node had been a compute node

> Bug, [replication](areas/replication.md).

## How it showed

The author of [entry 1034](1034-a-former-storage-node-waited-for-old-witnesses.md) found it by reading, and left it open.

## Cause

Only the saved map showed that the node's witnesses were from before it was a compute node. The map that made it store again replaced that one up to 0.4 s before it retired.

## Fix

A compute node that holds nothing and still names witnesses leaves the file `witnesses-lapsed` with its identity. If it starts with that file and no replica, it retires as soon as the map has it store. The file clears no disk.

## Test

`ChangedRolesTest.evenIfItIsKilledJustAfterItHasSavedTheMap` was expected to fail, and now passes.

## Cost

One more file in the data folder of such a node.

## What was tried against it

A tester reran entry 1034's case on real nodes, and the node still waited, because it had kept its old replicas. That was fixed in [entry 1340](1340-a-compute-node-kept-its-old-replicas-and-waited.md).
