# A journal that a failure had left spoilt the next rollback

> Bug, [continuations](areas/continuations.md).

## How it showed

By reading [the release of SQLite's locks](430-sqlite-stayed-locked-after-its-commit.md), and then in a test. An invocation committed a transaction over two databases, and failed before it had
deleted their journals. Home released the locks. The next invocation changed a third of the rows, rolled that back, and succeeded. Some of those rows stayed changed.

## Cause

Under these locks Debian's SQLite takes no notice of a journal that it finds, and writes its own over the start of it. The old one ended with the name of its super-journal, which was gone.
To SQLite that means that the transaction has committed, so the rollback did nothing, and the pages that it had already written stayed in the database.

## Fix

Home deletes the journal that the invocation saved before it deletes the lock, by an intent of the same kind. The database is whole by then, so nothing needs the journal.
That also ends the doubt whether a later SQLite would undo a transaction that the failure lists.

## Test

`AbandonedLocksTest.theNextTransactionCanBeRolledBack` cuts SQLite off after each write, and then rolls a transaction back. With two databases it fails without the fix.
`ClosingTest.aDatabasesJournalIsDeletedOnceAndBeforeItsLock` has the order and the listing.

## Cost

Such a failure waits for two more commits for each journal, and for the journal's shard if that is down.

## What was tried against it

A second reader read the change, and found nothing.
