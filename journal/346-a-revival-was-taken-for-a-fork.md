# A revival was taken for a fork, and stopped the last copy's node

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading. The survivor had an uncommitted entry, and had heard the digest of a later leader that had another entry at that index. `revive` then stopped it with "has forked".

## Cause

[The check for forks](147-a-fork-went-unnoticed.md) assumes that only committed entries are applied. A revival applies the whole log.

## Fix

A revival first forgets the digests that the replica has yet to reach.

## Test

`SoundNodesTest.aRevivalMayKeepAnEntryThatALostLeaderHadReplaced` was seen to end with status 70 without the fix.

## Cost

None.
