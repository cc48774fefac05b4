# Reviving one shard cleared an old copy of another

> Bug, [replication](areas/replication.md).

## How it showed

The author of [entry 1060](1060-revive-cleared-a-restored-disk.md) suspected it by reading, and a fixer staged it in a test of four nodes. One was down during a write. Then two died, the fourth was restored from a backup, and the first returned.
`revive` named the two dead ones. The restored node then opened its old replica of a shard that it shared with the first. Those two are a majority that lacks the write, so that shard gets no new era, and `revive` does not report it.

## Cause

A node that revived any group, or was asked what it had of one, took the word that its witnesses were gone. That clears the whole disk.

## Fix

A disk that has yet to be checked takes that word only if none of its groups has lost a named node and keeps its majority. Otherwise `revive` fails, and tells of `trust`.
The operator trusts a node that was not restored. One that was is stopped and named too, and the shard is then revived from its other holder.

## Test

`RebootsTest.beingTheLastCopyOfOneShardDoesNotClearACopyOfAnother` was seen to fail without the fix. `aRebootedNodeThatSharesShardsWithOthersIsRevivedOnceItIsTrusted` takes the other way out.

## Cost

In a cluster of four or more, a survivor that has rebooted and has too few witnesses left now usually needs `trust` before `revive`. The refusal takes up to 25 s.

## What was tried against it

Another tester had found the same on four real nodes: 11 of 24 keys went back to their first version, and used later ones again. With the fix, `revive` refused and every key answered 503. Each was one run.
