# Replicas that had forked went unnoticed

> Bug, [replication](areas/replication.md).

## How it showed

After an old disk had forgotten a vote, one term had two leaders. The holders gave different answers for good, while the cluster said that it was settled.

## Cause

Raft compares only the terms and indices of entries.

## Fix

Each state keeps a digest of all that it has applied, and a leader's appends carry its own. `ForkDetector` compares the two when the follower reaches that index, and stops the
node if they differ. Discarding the follower's replica instead would have destroyed the only copy of some confirmed writes.

## Test

`ForkedReplicasTest` gives one follower another entry under the same term and index, and expects status 70. It was seen to fail on a3979d73's classes. It also failed once with the first form of the
fix. That kept only the earliest digest that the follower had yet to reach, so by reading a follower that was slow to apply missed the last. Now it keeps both.

## Cost

A CRC-32C of each entry at each replica, and a field more in the state and two in each message. A fork in a quiet shard's very last entry may be noticed only with the next entry.

## What was tried against it

A second reader traced the digest through splits, snapshots, deferred commands and states that stand still, and found it alike on all replicas. A revival did raise a false alarm: see [entry 346](346-a-revival-was-taken-for-a-fork.md).
