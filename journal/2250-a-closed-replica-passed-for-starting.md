# A node with a closed replica said that it was starting

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of [closed replicas](2240-an-error-of-io-discarded-the-last-replicas.md) spoilt a log's last entry. The node's health stayed `starting`, and never said `damaged`.

## Cause

The health check first asked whether every replica was open. The tests had asked the groups, and not the node.

## Fix

Damage is looked at first. Such a node warms its functions up only once it is mended. There is no other cost.

## Test

`ClosedReplicaTest`.
