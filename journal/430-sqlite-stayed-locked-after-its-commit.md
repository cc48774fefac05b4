# SQLite stayed locked for ever if its invocation failed just after a commit

> Bug, [continuations](areas/continuations.md).

## How it showed

The README admitted it. An invocation that failed between saving its database and removing `NAME.lock` kept everybody out. So did one that saved any other file during a query.

## Cause

[Home released a lock](310-a-lock-was-deleted-after-its-failure.md) only if nothing but its journal had been saved under it. It sees keys, and could not tell a commit from half an update.

## Fix

The run tells it. An intent says whether it locks a file that has SQLite's header, or saves such a file with all its pages because it was synced or its own lock was
being released. SQLite does neither in mid-transaction, and a file is saved in one write, so that version is whole. `AbandonedLocks` releases a database's lock unless
its last save was of another kind. The release is still an intent of home's that the failure lists.

The journal is not relied on. SQLite cannot be counted on to roll one back under these locks, which is why they stay if a transaction over several
databases has saved one of them and has not deleted its super-journal.

**Other locks stay, and no fix is possible.** A program that saves A under a lock and fails looks the same to the platform whether A was all that it had to save or B was to follow. Releasing
shows half an update in the second case, and nothing would roll that back. A name that is not `NAME.lock` may be no lock at all, but the record that an order has been charged.

## Test

`AbandonedLocksTest` runs Debian's SQLite, cuts it off after each of its writes in turn, releases what home would, and then uses the database. It covers five modes of journal, syncing and locking, a rollback,
`vacuum`, a new database and two attached ones. Its cases fail if the intents lack the new flag. `FilesOnAClusterTest.aLockIsReleasedEvenIfSomethingWasSavedUnderIt` is still expected to fail.

## Cost

An intent has two more flags, and so has an open file. A program that uses a database's lock to guard other files loses it at a failure, as it would with SQLite's usual locks.

## What was tried against it

A second reader found that a journal which was left [spoilt the next rollback](530-a-journal-that-was-left-spoilt-a-rollback.md). Reading found no way for SQLite to have half a transaction marked as whole.
