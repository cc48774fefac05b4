# Removing a lock or a folder saves half-written files

## How it showed

By reading, and then in a test. A program writes half of a file, makes and removes a folder, and fails. The file then holds that half, although files
that are open at a failure should be dropped. The failure lists the write.

## Cause

Since [journal 206](206-updates-were-lost-behind-locks.md), every changed file is saved before a lock is released, and any folder may be a lock.
[Journal 312](312-another-locks-release-saved-half-a-transaction.md) excepts only an edit under its own `NAME.lock`.

## Fix

This is open, and no fix was tried yet. Not saving would bring back the lost updates of journal 206. Putting the removal off until the file is closed might do.

## Test

`ConcurrentFilesTest.aFileThatIsStillOpenIsDroppedAtAFailureEvenIfAFolderWasRemovedMeanwhile` is expected to fail.

## Cost

None, since nothing changed.
