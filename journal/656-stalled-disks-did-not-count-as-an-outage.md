# Stalled disks did not count as an outage at distant nodes

> Bug, [load](areas/load.md).

## How it showed

It was left by [entry 765](765-a-long-outage-outlasts-what-an-invocation-read.md), whose author found it by reading. A shard that was silent for its stalled disks could outlast the versions that suspended invocations had read elsewhere.

## Cause

Replaced versions are kept longer while the map's leader finds a shard's holders silent or impaired. A node with a stalled disk answered its roll call as a healthy one does.

## Fix

That answer now says whether the disk is slow, and the leader counts such a node as impaired.

## Test

`RollCallTest` failed without the fix. It shows the leader's finding, and no real disk was stalled.

Two cases that stay open now have tests of their own, which are expected to fail. `CollectionInAnOutageTest.oneThatWaitingWorkNeedsIsKeptHoweverLongTheOutageLasts` has the outage of two hours.
`SlowShardsTest.aTriggersWorkGoesOnWithinThePromisedTimeWhileCommitsStaySlow` has the late triggers of [entry 824](824-campaigns-on-eight-shared-cores.md).

## Cost

The roll call's reply has one more field. While any shard has two slow disks, the whole cluster frees replaced versions late, within the same bounds as in any outage.
