# Updates were lost behind a lock, and inside a file that was changed in place

> Bug, [continuations](areas/continuations.md).

## How it showed

Three clients incremented a counter with plain C programs. With the file opened before an `O_EXCL` lock, 28 successes left 20. With `close`
after the unlock, 60 left 35. With no lock and an unrelated `mkdir` between the read and the write, 40 left 20.

## Cause

A write was conditional on the version that its file was pinned to, and the pin could move after the read. Every `mkdir` moved it, and so did
the delayed creation of an `O_EXCL` lock, and the function's own writes through the SDK. Nothing saved a file before its lock was released.

## Fix

Three rules, which `Locks` states.

1. Files are refreshed when the program takes the lock, and not when the lock is saved. Their next look-up then creates it first.
2. `ReadSet` remembers what was read of each key, through any descriptor. A change in place is conditional on that, and so is replacing,
   renaming or deleting a file that was read under a lock. An append after a read from an older descriptor looks the object up first.
3. Every changed file is saved before a lock is released.

Never moving the pin of a file that has been read would be simpler. But SQLite reads its header before it locks, and keeps its file open from
one transaction to the next, so it would fail whenever it had to wait. A newer version therefore counts as read once the same bytes have been
read again. After the same lock has been released and taken again, any read will do, since that is all that SQLite does. So a
program that locks again, reads other bytes, and then writes what it computed under its earlier lock still loses an update, as it would anywhere.

## Test

`ConcurrentFilesTest` races random programs, with three kinds of lock, six ways of writing and unrelated calls in between, and moves them at
random. Each write must raise the counter by one, and each success must have made its writes. Programs that wait for one lock must all
succeed. These failed without the fix, within the first 36 seeds. They pass on 4,000 seeds, after finding one hole in the first form of the
fix: a short read of the new version cancelled the look-up before an append. The comparison with Linux in `FilesTest` passes on 2,000.
In the first reproduction, the counter now equals the successes for all four programs.

## Cost

A continuation carries 20 to 60 bytes for each file read, and 8 for each lock. Removing a lock or a folder saves the other changed files, so a
program that does that often beside a large open file can reach `write_limit`, and such a file is no longer dropped whole if the program fails.
A program that has made any folder or `O_EXCL` file, and then reads and replaces a file, gets `conflict` in a race where the last used to win.

## What was tried against it

A second reader found [two lost updates](311-a-stale-look-under-a-lock-lost-an-update.md), and that rule 3
[could save half a transaction](312-another-locks-release-saved-half-a-transaction.md). A program that writes what it computed under an earlier
lock is wrong on one machine too, so that was left.
