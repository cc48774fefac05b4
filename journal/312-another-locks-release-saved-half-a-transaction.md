# Releasing one lock saved half a transaction that was under another

> Bug, [continuations](areas/continuations.md).

## How it showed

A program edited `data` under `data.lock`, took and released `other.lock`, and failed. `data` then held half of the edit. These are the calls
of SQLite when one connection has a long transaction and another queries another database.

## Cause

Since [journal 206](206-updates-were-lost-behind-locks.md), every changed file is saved before any lock is released.

## Fix

An edit of `NAME` waits while the program still holds the folder `NAME.lock`. Its write is conditional, so no update can be lost by that.
Under locks with other names the file is still saved, since nothing says which of them guards it.

## Test

`ConcurrentFilesTest.releasingOneLockDoesNotSaveHalfAnEditThatIsUnderALockOfItsOwn` was seen to fail without the fix. It makes those calls
itself, and does not run SQLite.

## Cost

None that we know of.
