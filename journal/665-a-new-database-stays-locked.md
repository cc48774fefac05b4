# A failure in a new database's first transaction can leave it locked (mended in entry 1223)

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls had a function open a new database, begin a transaction, append to a log file, and fail. Every later call got `database is locked`.

## Cause

A lock is [known as SQLite's](430-sqlite-stayed-locked-after-its-commit.md) by the header of its file, and an empty file has none. Any other lock stays once something has been saved under it.

## Fix

None until [entry 1223](1223-a-new-database-is-known-by-its-program.md). Up to then SQLite has only asked an empty file for 100 bytes and made `NAME.lock`, as a program with a counter and a buffer of that size would. Releasing that one's lock could show half of an update, which is worse than a lock that stays.
Create the database in a transaction that saves nothing else.

## Test

See that entry.

## Cost

None.
