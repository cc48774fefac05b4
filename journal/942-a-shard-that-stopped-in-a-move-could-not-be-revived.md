# A shard that stopped in the middle of a move could not be revived

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown in a test. A stopped voter was being replaced, and the newcomer died during its promotion. The log had four voters of which two were left, so the shard was down.
`revive`, with both named, did nothing for it.

## Cause

A group was revived only if the map too said that it had no majority. The map hears of a change of voters only once that is committed, so it went on naming three voters of which two were left.

## Fix

The map's word was needed because a survivor's log may be out of date. While a move is under way, that is now ruled out by asking all the hosts that are left, newcomers included. The one with the longest log
is revived, if that log says that it has no majority. So it has all that any of them has.

## Test

`InterruptedMovesTest.aShardThatLosesBothTheLeaverAndTheNewcomerDuringThePromotionCanBeRevived` was seen to fail without the fix. `aShardThatStillHasAMajorityDuringAMoveIsNotRevived` guards the other side.

## Cost

Such a shard is passed over while one of its other hosts is silent and has not been named.
