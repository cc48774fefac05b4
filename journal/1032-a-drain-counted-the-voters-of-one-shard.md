# A drain counted the voters of one shard

> Bug, [replication](areas/replication.md).

## How it showed

A tester suspected it by reading, and the author's test showed a drain of one node in three being accepted.

## Cause

The number of copies was taken from the first shard, which has fewer voters while a lost one is replaced, or after a revival.

## Fix

It is the most that any group has or wants, up to three.

## Test

`MapMachineTest.aShardThatIsShortOfAVoterDoesNotLetAnotherNodeBeDrained`.

## Cost

None.
