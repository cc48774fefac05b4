# A returning voter deleted the last sound block before it was asked for it

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 345](345-a-replaced-voter-deleted-the-last-sound-copy.md), and then shown in tests. A block was sound only on a voter that had been replaced. The holders that had a note
of this were down, or had left the shard too, and the returning node deleted the block. So did any node that had left a shard, if the voters' copies were damaged after the move.

## Cause

A node deleted a shard's files because of what the roster said, and not because anybody had them. A first fix had it ask the voters for their notes, but a note was not handed to a newcomer.

## Fix

The notes are gone. A node that has left a shard offers each file that a version still names to the voters (`FileOffers`). A voter reads its own copy, says which blocks it lacks,
and fetches those from that node. The file is deleted only once a voter has just read each block that is sound in it. Nothing is remembered, so no move or restart can lose anything.

## Test

In `RepairTest`: `aBlockThatOnlyAReplacedVoterHasOutlastsAnotherMove`, `aNodeThatHasLeftGivesBackABlockThatWasDamagedOnEveryVoterAfterwards` and
`aNodeThatHasLeftGivesWhatItHasOfAFileThatIsWholeNowhereAndThenDropsIt`. Each was seen to fail on the old code.
On four real nodes, one block of each of 32 files that had just moved was damaged in three of its four copies, chosen at random among the old holders and always at the newcomer. Every object could be read once the spare copies had gone.

## Cost

- After a move, the shard's files are read once more, spread over its voters, behind clients' reads. Each file costs a query, and each 4 MiB a call. The space is freed that much later. This was not measured.
- A returning node makes its offers after `store.keep_replaced`, where a note had the block fetched within seconds. Until then a read of that block fails. If it returns as a voter, the others
  fetch from it when they next read or scrub the file.
- `file.offer` replaces `file.is-awaited`, the query `names` gives the file's size too, and `objects/unheard/` is gone. One silent voter no longer keeps the space from being freed.

## What was tried against it

A second reader went through splits, a former holder's return, overwrites, uploads under an old roster and two nodes that leave in turn, and found no way to delete a needed file there.
But a voter could answer for a file that it had renamed and whose folder it had yet to sync, so that a power cut there would lose the block. It now says that it lacks a file while that is being sealed.
`ShelfTest.aFileThatIsBeingSealedDoesNotYetReplaceAnotherNodesCopy` has the rule. The power cut itself was not staged.
