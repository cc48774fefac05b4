# A row that all holders had lost stopped their shard

> Bug, [replication](areas/replication.md).

## How it showed

It was left open by [the trial of commands](2521-a-command-that-met-damage-stopped-its-shard.md). On three real nodes we spoilt the long metadata of one object on every holder, removed the parity, and deleted the object.
The delete got 504, and from then on the shard's other ten objects and its writes got 503.

## Cause

Only a sole voter, or a leader that knew of its damage, tried a command before logging it. The others counted on a follower to carry on. But a restart forgets damage, and nobody need have read the row before.
The command was committed, and stopped all three replicas.

## Fix

The exception is gone: every leader tries each entry first, unless it still has an earlier one to apply. In the same run the delete now gets 503, and the other objects are read and written.

Skipping a committed command that no holder can apply would cost nothing in a sound cluster. But one of them may have applied and confirmed it before the row was lost.

## What stays open

For that reason a command that was saved before its row was lost, and has to be applied again after a restart, still needs a revival.
An object whose version's row is lost, and not only its bytes, can be neither deleted nor replaced, and the listings that reach it fail.

## Test

`BeyondParityTest.aCommandThatNeedsAValueWhichAllHaveLostUnawaresIsRefusedAndTheOthersGoOn`.

## Cost

A group of three runs each command four times instead of three. On three nodes that shared busy cores, a put of 2 KB took 7.4 and 6.1 ms of CPU, against 7.6 and 5.7 before. That is too noisy to show the difference.
