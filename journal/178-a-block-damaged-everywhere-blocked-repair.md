# A block that was damaged everywhere blocked its shard's repair

> Bug, [replication](areas/replication.md).

## How it showed

The documents admitted it: if one block of one file was damaged on every holder, the shard could promote no newcomer until somebody deleted the object.

## Cause

A newcomer did without a file only if no voter had any of it.

## Fix

A holder now says whether a range is damaged or absent there, or merely could not be read. If every voter says one of the first two of a block, the newcomer stores the
rest of the file, with a checksum for that block that fails. So the sound blocks keep three copies, and a read of the lost one still fails. Such a file never replaces one that has more.
A silent voter is waited for until it is declared lost, and a majority must speak in any case.

## Test

`RepairTest.aBlockThatIsDamagedEverywhereCostsANewcomerOnlyThatBlock` fails without the fix. `aSilentVoterIsWaitedForUntilItIsDeclaredLost` covers the wait.
`aNewcomerIsFitOnlyOnceItHasEveryFile` had used this very bug to hold its newcomer back. It now has two damaged copies and one that cannot be read.

## Cost

If the only sound copy of a block is on a node that is declared lost, the shard is repaired without it, and [gets it from that node when it returns](380-a-returning-voter-did-not-wait-to-be-asked.md). A pull has one more status.

## What was tried against it

A second reader found that doing without a lost voter could destroy the last sound copy, which [entry 345](345-a-replaced-voter-deleted-the-last-sound-copy.md) mends. A voter whose file had such a block did not mend its other blocks, which [entry 383](383-a-file-with-a-lost-block-is-not-mended.md) mends.
