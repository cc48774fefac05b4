# A journal that stays made SQLite fail between two transactions

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls had three clients make two inserts a call, with `journal_mode=truncate` or `persist`. Of 30 calls, 5 to 9 failed as `conflict`, after their first insert.

## Cause

SQLite writes over such a journal without reading it. The run had looked at it in its first transaction, and another had written it since, which looked like an edit of an outdated version.

## Fix

Taking a database's lock forgets what was read of its journal. SQLite carries nothing of that from one lock to the next.

## Test

`ConcurrentFilesTest.aDatabasesJournalMayBeWrittenOverUnreadInEachTransaction` failed without the fix.

## Cost

None.

## What was tried against it

A tester ran the first case again on three nodes. All 30 calls succeeded in each of the three modes.
