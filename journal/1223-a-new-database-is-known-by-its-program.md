# A new database stayed locked after a failure

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls found it: see [entry 665](665-a-new-database-stays-locked.md).

## Cause

An empty file has no header by which to know it for SQLite's, and any program may ask one for 100 bytes.

## Fix

The program is the second witness. An empty file counts as a database if it is asked for exactly its first 100 bytes by a program whose data has `unix-dotfile`, SQLite's name for locking with folders.
Its lock is then released like any database's, and so still stays if the file is saved as anything but a whole database.

## Test

`AbandonedLocksTest.evenIfOtherFilesWereSavedWhileItWasEmpty` runs Debian's SQLite, and failed without the fix. The test that was expected to fail had only imitated SQLite's calls. It now guards the other side, as
`FilesOnAClusterTest.anEmptyFileIsNotTakenForADatabaseIfTheProgramHasNoSqlite`.

On three processes, SQLite locked a new database, saved another, and ran out of CPU time. The next call could use the new one.

## Cost

A node searches a function's image once, at the first such read. A program that has SQLite in it, and makes that very read of an empty file of its own, loses the lock `NAME.lock` of that file at a failure.

## What was tried against it

A tester had five clients contend for 33 new databases while each of three nodes was killed in turn. One client always ran out of memory in mid-transaction. No lock was left, and the databases held exactly the 148 rows that had been confirmed.
None of those calls saved another file under the lock.
