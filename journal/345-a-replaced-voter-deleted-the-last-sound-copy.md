# A replaced voter returned with the last sound copy of a block, and deleted it

## How it showed

It was found by reading [entry 178](178-a-block-damaged-everywhere-blocked-repair.md). A voter is cut off for long enough to be declared lost, and a block of one file is damaged
or absent on the other two. The shard is repaired without that block. The voter returns, is no longer asked for anything, and deletes its files ten minutes later.

## Cause

A node that is declared lost was taken to have lost its files.

## Fix

A holder that does without a file, or a block of one, first syncs a note of each voter that it could not ask (`UnheardVoters`). Every five seconds it looks whether one of them
is back, and then fetches from it. The note goes when the file is whole or deleted, or that voter says that it lacks it too.

## Test

`RepairTest.aBlockThatOnlyAReplacedVoterHasIsFetchedWhenThatReturns` was seen to fail without the fix. No test restarts a holder between the note and the return.

## Cost

`objects/` has a new folder, `unheard/`. The returning node [keeps its files](380-a-returning-voter-did-not-wait-to-be-asked.md) only if one of those that made a note still holds
the shard. A note for a node that never returns stays on the disk.
