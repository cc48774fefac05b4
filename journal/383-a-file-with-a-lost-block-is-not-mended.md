# A file that has lost a block for good is not mended elsewhere

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 178](178-a-block-damaged-everywhere-blocked-repair.md), and then shown in a test: a second damaged block stayed damaged, though two holders had it.

## Cause

What could be rebuilt never replaced a file of full length, whose damaged bytes are all that is left of the lost block.

## Fix

The rebuilt file keeps those bytes and their checksum. It replaces the old one if every block that it lacks is proved to be damaged or absent there too, which is checked under the lock that sealing takes.

## Test

`RepairTest.aBlockThatIsLostEverywhereDoesNotKeepAnotherFromBeingMended` was seen to fail without the fix. `aNodeThatHasLeftGivesWhatItHasOfAFileThatIsWholeNowhereAndThenDropsIt` checks that the damaged bytes stay.

## Cost

Such a file is read once more whenever it is rebuilt.

## What was tried against it

A second reader looked for a rebuilt file that replaces a better one, through a failed read or a seal at the same moment, and found none. That was by reading only.
