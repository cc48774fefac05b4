# A revival used versions again, and a short log could force one

> Bug, [replication](areas/replication.md).

## How it showed

By reading. After `revive`, a key's next write took the number of one that had been lost. And a log that had lost its last entry retired the whole node, so such damage on two nodes, in different shards, could cost a third shard its majority.

## Cause

Versions counted on from the survivor's. Any broken promise was taken for an old disk.

## Fix

Each era has its own range of versions, which [entry 700](700-two-revivals-shared-an-era.md) has since changed. A revival also takes an era after the last that the map knows of. A replica that has its term and its vote, and lacks only entries, is sent them again, and until then supports no candidate who lacks them.

## Test

`ObjectMachineTest.aRevivedShardUsesNoVersionThatItsLostWritesMayHaveHad`, which was not run without the fix. `OldDisksTest.aLogThatHasLostItsLastEntryCostsTheNodeNoOtherReplica`, which fails without it. The era from the map has no test.

## Cost

Versions jump after a revival. A node still retires whole if both copies of a vote are damaged, or if its disk is an old copy, so restoring two holders of a shard at once still needs `revive`. An invocation that a revival lost still writes again if it is sent again: nothing is left that knows of it.

## What was tried against it

A second reader found that a sole voter in the middle of a change was counted twice, and so taken to have peers. Voters are now counted once. That has no test.
