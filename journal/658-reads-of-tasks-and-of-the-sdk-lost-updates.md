# What a task or the SDK had read was unknown to the checks against lost updates

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls had four clients add one to a counter. If the read was made by a task of a fork, or with `dw_read`, 21 changes in place succeeded and the counter rose by 18. With an object that was opened before a lock, 60 succeeded and it rose by 11.

## Cause

Only reads of files were noted, and a task's notes ended with it. [Entry 366](366-a-stale-read-under-a-lock-is-saved-elsewhere.md) had left the SDK's objects to the program, although its writes and locks were covered.

## Fix

The SDK's reads, views and sizes are noted as a file's are, and an object knows whether a lock was taken since it was opened. A task returns what it has read, and its parent adds that to its own.

## Test

Five new cases of `ConcurrentFilesTest.anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween` failed without the fix. `whatItsTasksAndTheSdkReadOfItsOwnWritesIsNoConflict` guards the other side.

## Cost

A continuation and a task's ending have some 20 more bytes for each object that was read, and both formats have changed. A write with the SDK's condition of absence counts as a lock, so a program that makes one, then reads an object that it had opened
before and that another has since replaced, and then writes, now fails as `conflict`. A task's read of a newer version does not make up for its parent's of an older one, unless the parent has taken its lock again.
As after any failure, a lock that is not a folder `NAME.lock` then stays.

## What was tried against it

A tester ran eleven counters on three nodes, read through tasks, the SDK and views, under three kinds of lock. Six had lost updates before the fix, and none did after it. Three correct programs newly failed as `conflict`. One only created objects, which
[entry 1020](1020-the-sdk-could-not-create-objects-from-the-version-it-opened.md) mends. The other two were the costs above, and entries [1120](1120-what-tasks-read-again-did-not-count.md) and [1121](1121-a-conditional-write-failed-the-run-instead-of-returning-false.md) mend them: a look before a lock with the real read in tasks (13 of 24 calls), and a loop of conditional writes on an object that was opened before a marker was created (10 of 24).
