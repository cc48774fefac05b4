# A failed invocation left a SQLite database locked for ever

> Bug, [continuations](areas/continuations.md).

## How it showed

The documents admitted it. SQLite locks by making a folder, and an invocation that failed meanwhile left that object until somebody deleted it.

## Cause

Nothing released locks. The run cannot do it, since the platform also fails invocations whose runs are gone.

## Fix

An intent says whether its write makes a folder. The command that ends an invocation with a failure queues the folders that it made, did not
remove and wrote nothing in. Home's leader deletes each, in just the version that was made, and tries again until its shard answers.
`AbandonedLocks` has the argument. The failure does not wait for this, so a shard that is down cannot make it late.

A lock that is a file still stays, as on any file system, because it cannot be told from data. So does a folder with a file in it.

## Test

`ClosingTest.theLocksOfAFailedInvocationAreReleasedOnceTheirShardAnswers` covers a function's own failure and one by its home, with the lock's
shard down at first. `FilesOnAClusterTest.theLockOfAFailedInvocationIsReleased` runs it on three nodes.
The former was seen to fail without the fix. Neither runs SQLite itself.

## Cost

Homes have a new row and a new command. A failed invocation's empty folders are removed even if they were no locks. Its failure lists their
making, and not their removal, which is home's doing and comes afterwards.

## What was tried against it

A second reader found that this broke the finality of a failure, and deleted folders that were no locks.
[Journal 310](310-a-lock-was-deleted-after-its-failure.md) replaces the fix and its tests.
