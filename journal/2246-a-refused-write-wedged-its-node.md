# A write that was refused during a long append wedged its node

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the disks let a quota run out while a follower caught up. 150 s after there was room, the node's replicas were still closed.

## Cause

When one entry of an append fails, Ratis never completes the earlier ones that it has yet to sync. The append waited for them inside the replica's gate, and the upkeep's thread waited for that gate.

## Fix

The wait ends once the replica has been refused a write. The gate lets nothing in after that, so no message can overtake the append.

## Test

`LogSegmentsTest.anAppendThatTheLogNeverCompletesLetsGoOfItsReplicaOnceAWriteIsRefused`.

## Cost

None. The upkeep can still wait up to a second for each such replica.
