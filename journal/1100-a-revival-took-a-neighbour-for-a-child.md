# A revival took a shard's neighbour for its child

> Bug, [replication](areas/replication.md).

## How it showed

A tester of [1030](1030-a-revival-chose-its-survivor-by-name.md) killed two of three nodes while a fourth was listening. `revive` succeeded, but left out two of 16 shards, which gave 503 until it was run again.
A test then lost a saved write by the same cause.

## Cause

A replica that has the last copy of a child's keys is preferred to a longer log. Every shard within its range passed for a child, but a shard that has never split has all hashes as its range.
So a voter won whenever any other replica on its node was empty, or closed for its own revival. By the logs, the voter left the shards to the listener, which then left them to the voter.

## Fix

The children are those of a `MissedSplit`, which checks their numbers. A replica that is being revived is waited for.

## Test

`InterruptedMovesTest.anEmptyReplicaOfAnotherShardDoesNotMakeTheShorterLogWin`. No test covers the waiting. In two more runs of the tester's script every shard was revived, three of them from the listener, and all 500 objects were read.
In one, `revive` first said to ask again.

## Cost

None.
