# Removing a lock or a folder saves half-written files

> Bug, [store](areas/store.md).

## How it showed

By reading, and then in a test. A program writes half of a file, makes and removes a folder, and fails. The file then holds that half, although files
that are open at a failure should be dropped. The failure lists the write.

## Cause

Since [journal 206](206-updates-were-lost-behind-locks.md), every changed file is saved before a lock is released, and any folder may be a lock.
[Journal 312](312-another-locks-release-saved-half-a-transaction.md) excepts only an edit under its own `NAME.lock`.

## Fix

A release now saves only the files that were changed while that lock was held. An `rmdir` or a rename that fails saves nothing.
Nor does removing a folder that another invocation made, unless it is named `lock` or `NAME.lock`. It may be a lock all the same, so an open file
that replaces one which the program has read becomes conditional on that version. An append under such a folder is kept, but may come after the next holder's.

**One case is open, and no fix is possible:** a file that is written between the making and the removal of a name. Those are the very calls of a program that
writes under a lock and closes afterwards. Let it close file A, write file B, release the lock and fail. If B is dropped, then either the lock stays for ever although the
program released it, or the next holder sees A without B. Putting the removal off until B is closed has that choice to make too, and it deadlocks
two programs that keep a log open and take two locks in turn, in opposite orders. That was worked out on paper, and not built.

## Test

`ConcurrentFilesTest.aFileThatIsStillOpenIsDroppedAtAFailureEvenIfAFolderWasRemovedMeanwhile` has four cases, the first reproduction among them. The random programs
of that class now keep a report open across their locks, and the model requires that it is only ever saved whole. All of these fail without the fix.
`aFileThatIsStillOpenIsDroppedAtAFailureEvenIfItWasWrittenUnderALockThatIsGone` is expected to fail.

## Cost

A continuation has a number more for each lock and two for each open file. Replacing a file that was read, across the removal of another's folder, is now a `conflict` in a race.

## What was tried against it

A second reader read the fix and its tests, and found nothing.
