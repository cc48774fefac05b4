# A program that never wrote emptied what another client had saved

> Bug, [continuations](areas/continuations.md).

## How it showed

A program opened a missing file with `O_CREAT`. Another client saved that object. The program made a folder, closed the file and called
`stat`, and the object was then empty.

## Cause

Closing made the file due, to be created if it was still missing. `stat` then found the object, which left the file with no changes, but still
due. Saving a file with no changes fell into the branch that replaces the object.

## Fix

A file that is due is saved before it is looked up. `Inode.mutation` names every case, and refuses a file that has nothing to save.

## Test

`ConcurrentFilesTest.aProgramThatOnlyCreatesAFileLeavesWhatAnotherSavedThere` fails without the fix. In the first reproduction the object now
keeps its bytes.

## Cost

None that we know of.

## What was tried against it

A second reader went through the other look-ups of a file that is due, and found nothing.
