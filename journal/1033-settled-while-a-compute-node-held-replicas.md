# The status said "settled" while a compute node held replicas

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools made one of three storage nodes a compute node. It kept a third of every shard, and the status said that all was well.

## Cause

Replicas with nowhere to go stay, which is safe. But then nothing was moving or about to, and `settled` asked no more.

## Fix

It also asks that no group has a replica on a node that should hold none. `driftwood status` says to add a storage node.

## Test

`MapMachineTest.aClusterIsNotSettledWhileAComputeNodeHasReplicasWithNowhereToGo`.

## Cost

The change of role is not refused, since the node must run to serve what it holds. Until the cluster is settled, it counts as a storage node for what may be switched off.

## What is still open

A later fixer looked at refusing it, by reading only. A node tells the map of its role, rack and address in one command, so a refusal would also keep a new address out of the map.
Taking only a part of that command would leave a node that runs as a compute node listed as a storage node, and the status would hide that again. Nothing was changed.
