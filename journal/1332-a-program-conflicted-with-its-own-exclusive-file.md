# A program conflicted with a file that it had created itself

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of clients ran random programs alone, and compared them with Linux. One of 300 failed with `conflict`. It created a file, made a folder, looked at the file, unlinked it, created it with `O_EXCL`, and went on.

## Cause

The folder counts as a lock, so "this key is missing" was noted, to be checked before the next change to the store. Unlinking the unsaved file changed nothing there, and an exclusive file is created without that check.
When the check came, it found the program's own file.

## Fix

Creating a name exclusively has just found it missing, so that counts as the check.

## Test

`ConcurrentFilesTest.notEvenWithAFileThatItCreatesExclusivelyAfterItHasUnlinkedAnUnsavedOne` failed without the fix. The tester's program now succeeds on a cluster.

## Cost

None.

## What was tried against it

A tester let two or three programs add one to a file's size under a lock, by unlinking or renaming it and creating it exclusively, in 24 variants on a cluster. Of 192 runs, 72 succeeded, one in each race, and no update was lost. Alone, all 24 succeeded.
