# `mc mv` deleted an object that it moved onto itself beside another

> Bug, [clients](areas/clients.md).

**Found by** an outside test of [2610](2610-a-rule-for-moves-onto-themselves.md). `mc mv -a x d/0.txt d/` deleted `d/0.txt`, and exited with 0.

**Cause.** mc ends all its moves with one batch, and a batch with any unmarked object passed for the emptying of a folder.

**Fix.** Each key is judged in the batches of mc and s5cmd. Doing so for every client would make ordinary clean-ups leave objects behind, with errors that several clients do not show.

**Left.** An unknown tool that does the same. And a move between two aliases of one cluster, which is a download, an upload and a delete.

**Test.** `SelfMoveTest.aToolThatEndsItsMovesWithOneBatchLosesNoneAmongThem`.

**Cost.** Other programs on those two tools' libraries can have a key of a batch refused.
