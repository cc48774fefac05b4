# A failure whose last write shared its commit kept a database locked

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls had a function save a file during a query, and then fail. With the id that the gateway chose, the database stayed locked for ever. With a plain id it did not.

## Cause

Home releases no lock in a commit that also applies a write. That was right until [entry 430](430-sqlite-stayed-locked-after-its-commit.md), since any write kept the locks.

## Fix

A failed invocation that has made an intent saves its last write in the ordinary way, and then ends.

## Test

`FilesOnAClusterTest.aDatabasesLockIsReleasedThoughTheFailuresLastWriteIsAtItsHome` failed without the fix.

## Cost

Two more commits for such a failure.

## What was tried against it

A tester ran the first case again on three nodes, and the lock was released 3 times of 3. No fault was tried.
