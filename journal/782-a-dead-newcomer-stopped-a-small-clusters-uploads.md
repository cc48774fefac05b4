# 782. A dead newcomer stopped the uploads of a cluster of one or two

## How it showed

It was found by reading. A cluster of one or two storage nodes grows, and the new node dies while it is a listener. All voters are up, but no file can be committed until the move is called off.

## Cause

A file must reach every listener unless it reaches a spare voter. A dead listener was dropped only while a voter was dead too, but one or two voters have none to spare even when all are well.

## Fix

A dead listener is dropped whenever the living voters are no more than a majority. It is asked back once it answers.

## Test

`MoveTest.aDeadListenerIsDroppedFromAGroupThatHasNoVoterToSpare` was seen to fail without the fix.

## Cost

Such a newcomer checks its files again after each silence.
