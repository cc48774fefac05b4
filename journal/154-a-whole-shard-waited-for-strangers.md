# After a power cut, a shard with all its replicas up waited for other nodes

> Bug, [replication](areas/replication.md).

## How it showed

Six nodes lost power and two did not return. Nothing served, not even the shards that had no replica on those two.

## Cause

A disk was cleared as a whole or not at all.

## Fix

Each replica goes on once all the other voters of its group have answered, and those that their logs name. It then keeps out of their terms, and supports no shorter log than theirs. The disk's counter and witnesses stay as they are until the whole disk is cleared, so that the absent can still judge it.

The first version went on comparing others' memories with what it had found at the start, and so accused itself of its own new promises. The test found that.

A map that is cleared so can declare the absent lost, and lost witnesses used to be excused. But a lost node may only be cut off, with the one copy of a write. So witnesses are now excused only if all of the node's peers answer in their place, or have had their disks replaced.

## Test

`RebootsTest.aShardWithAllItsReplicasServesAfterAPowerCutHoweverManyOthersAreAway`, and `aReplicaThatItsPeersClearKeepsOutOfTheirTermsAndSupportsNoShorterLog` and `aPeerThatWasOnlyDeclaredLostIsStillWaitedFor` in `WitnessProtocolTest`. Each fails with its rule taken out. The first reproduction was not run again.

## Cost

Declaring a node lost no longer ends a rebooted peer's wait for it. In a cluster of three with one node lost, a reboot now needs `trust`. A node that is only partly cleared takes no new replicas, and its health says that it waits.

## What was tried against it

A second reader found that a replica which itself lacks entries still speaks as a peer. That was left, since it matters only once both copies of an entry are gone. Nothing was run.
