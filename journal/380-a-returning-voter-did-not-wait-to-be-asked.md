# A returning voter deleted the last sound block before it was asked for it

## How it showed

It was found by reading [entry 345](345-a-replaced-voter-deleted-the-last-sound-copy.md), and then shown in a test. The holder that had a note for the returning node was down or slow for
`store.keep_replaced`, and the only sound copy of a block was deleted.

## Cause

The returning node went by its clock and the roster, and knew nothing of the notes.

## Fix

Before it deletes a shard's files, a node asks every voter whether it has a note for it in that range (`AwaitedFiles`). A yes or a silence keeps the files for another `store.keep_replaced`.

A part stays open: a note is not handed to a newcomer, so it is forgotten once all who made one have left the shard. That needs the notes in the shard's replicated state, which was not tried.

## Test

`RepairTest.aReplacedVoterKeepsItsFilesWhileAHolderWaitsForThemOrIsSilent` and `aReplacedVoterDropsItsFilesOnceItsBlockHasBeenFetched` were both seen to fail without the fix.
`aBlockThatOnlyAReplacedVoterHasOutlastsAnotherMove` shows what stays open, and is expected to fail. None of this was tried on real nodes.

## Cost

There is one more call between nodes, `file.is-awaited`. A node frees the space of a shard that has left it only while all of that shard's voters answer.
