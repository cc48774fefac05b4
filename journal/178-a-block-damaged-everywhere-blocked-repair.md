# A block that was damaged everywhere blocked its shard's repair

## How it showed

The documents admitted it: if one block of one file was damaged on every holder, the shard could promote no newcomer until somebody deleted the object.

## Cause

A newcomer did without a file only if no voter had any of it.

## Fix

A holder now says whether a range is damaged or absent there, or merely could not be read. If every voter says one of the first two of a block, the newcomer stores the
rest of the file, with a checksum for that block that fails. So the sound blocks keep three copies, and a read of the lost one still fails. Such a file never replaces one of full length.
A silent voter is waited for until it is declared lost, and a majority must speak in any case.

## Test

`RepairTest.aBlockThatIsDamagedEverywhereCostsANewcomerOnlyThatBlock` fails without the fix. `aSilentVoterIsWaitedForUntilItIsDeclaredLost` covers the wait.
`aNewcomerIsFitOnlyOnceItHasEveryFile` had used this very bug to hold its newcomer back. It now has two damaged copies and one that cannot be read.

## Cost

If the only sound copy of a block is on a node that is declared lost, the shard is repaired without it, and [asks that node when it returns](345-a-replaced-voter-deleted-the-last-sound-copy.md). A pull has one more status.

## What was tried against it

A second reader found that doing without a lost voter could destroy the last sound copy, which [entry 345](345-a-replaced-voter-deleted-the-last-sound-copy.md) mends. By reading, a voter whose file has a block that is lost everywhere still does not mend that file's other blocks.
