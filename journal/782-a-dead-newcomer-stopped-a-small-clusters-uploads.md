# A dead newcomer stopped the uploads of a cluster of one or two

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown with real nodes. A third joined a cluster of two, and was killed while it was a listener of some shards. Six seconds later 32 of 60 uploads got 503, although all voters were up.

## Cause

A file must reach every listener unless it reaches a spare voter. A dead listener was dropped only while a voter was dead too, but one or two voters have none to spare even when all are well.

## Fix

A dead listener is dropped whenever the living voters are no more than a majority. It is asked back once it answers.

## Test

`MoveTest.aDeadListenerIsDroppedFromAGroupThatHasNoVoterToSpare` was seen to fail without the fix. The run with real nodes now saves all 60.

## Cost

Such a newcomer checks its files again after each silence.

## What was tried against it

A second reader looked for a file that could be committed without the newcomer and then not be checked by it. There is none: dropping it and asking it back are two new rosters, and it starts its check again for each.
