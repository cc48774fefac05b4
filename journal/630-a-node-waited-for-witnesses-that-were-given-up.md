# A node waited for witnesses that an operator had given up

> Bug, [replication](areas/replication.md).

## How it showed

[Entry 902](902-a-revival-passed-over-newer-copies.md) admitted it, and the author then showed it with real replicas. Two of four nodes were named to `revive`. A survivor that revived nothing went on waiting for them
as its witnesses, so a shard that had its majority on the two survivors stayed down.

## Cause

Only an operator can excuse a witness, and only the nodes that revive a group were given that word.

## Fix

`revive` first tells every other storage node who is gone. One that is waiting for witnesses takes the word, as a node that revives does. Any other ignores it, so naming a node by mistake weakens nobody who has enough witnesses.

## Test

`RevivalTest.aNodeThatRevivesNothingStopsWaitingForWitnessesThatAreGone` was seen to fail without the fix. The restore of five real nodes in entry 902 was not repeated.

## Cost

A new call, `group.gone`. The command takes up to 2 s longer if a node is silent, and such a node is told only when the command is repeated.

## What was tried against it

A tester found that it [cleared a restored disk](1060-revive-cleared-a-restored-disk.md). A node whose disk has yet to be checked now ignores the word.
