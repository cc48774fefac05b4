# Calls wait while a shard's lead moves (partly mended)

> Bug, [load](areas/load.md).

## How it showed

`./driftwood chaos --seed 526` broke ISOLATED with 11 late calls during a drain. In a campaign on crowded cores, 59 of 176 hand-overs had no leader yet when their 800 ms were over.
With seed 10003, two leads were handed to a node whose disk had turned slow a second before, and both hand-overs timed out.

## Cause

A shard takes no write from the start of a hand-over until its successor has been elected, and a hand-over cannot be taken back. The successor and a majority must each sync a vote and have it witnessed.
A leader asked only the successor, and only about its past. A node whose disk has just slowed down does not know that yet, and the other voters were not asked at all.

That this was the cause in seed 526 is not proved. The faults of a seed depend on how long each one lasts, and our runs of it dealt no drain.

## Fix

The election is rehearsed while the shard still takes writes (`Rehearsal`). The successor and a majority must sync their ledgers and hear from their witnesses within half a second. Otherwise the lead stays, and the leader
asks again. A leader that is drained waits up to 20 s. One whose own disk is slow needs only a quick successor, and one that is stopping, damaged, swamped, starved, flapping or out of room does not wait at all.

**Still open:** a voter that turns slow between the rehearsal and its vote, and a leader that has to go although the voters stay slow. That gap cannot be closed. The old leader must have stopped before the new one
commits, so some message between them is on the path of a write, and it may be delayed by any amount once it is too late to turn back. Taking the lead back is another election.

## Test

`ElectionsTest.aLeadStaysWhereItIsWhileItsSuccessorWouldBeSlowToBeElected` fails without the fix. `butALeaderThatHasToLeaveDoesSoInTheEnd` has the other side.
`aWriteIsOnTimeWhileTheLeadMovesToASuccessorWhoseElectionIsSlow` holds the votes back after a good rehearsal, and is still expected to fail.
On saturated cores, [many hand-overs still time out](824-campaigns-on-eight-shared-cores.md).

## Cost

One more sync on each voter's node for a hand-over, which begins up to 0.2 s later. On slow nodes, leads stay uneven, and a drain takes up to 20 s longer.
`StatusRequest` and `Status` each have a new field.

## What was tried against it

A second reader found no way for a rehearsal to bear on votes, commits or reads, since it only delays a hand-over. But it could keep [a swamped leader](980-a-swamped-leader-kept-its-leads.md) in place.
A drained leader's 20 s begin anew in each term and for each shard, so a drain of many shards can be longer by more than that.
