# SQLite could not write under a key that reached only its bucket

> Bug, [continuations](areas/continuations.md).

## How it showed

A check from outside called `sql` with a key that could read and write one bucket. Its first write ended as `rejected`: "may not read dev/urandom". The owner's call succeeded.

## Cause

SQLite tries `/dev/urandom` for its first random bytes, and looks for `/var/tmp` and `/usr/tmp` before it sorts in a file. It does without them if they are missing.
But they are names in buckets, and touching a name outside the grants ends a function.

## Fix

Outside the grants those names, `/dev/random` and `/etc/localtime` are missing, whether or not such an object exists. Any other name is still `rejected`, since a program that
was told that a forbidden file is missing could succeed with a wrong result.

## Test

`SqliteTest.itWritesAndSortsWhenItsGrantsReachOnlyItsOwnBucket`, which was seen to fail without the fix.

## Cost

None.

## What was tried against it

A second reader followed such a name into renditions and shared prefixes. By reading, both still tell a key that was refused it from one that was not. The folders that lead to a narrower grant were already visible.
