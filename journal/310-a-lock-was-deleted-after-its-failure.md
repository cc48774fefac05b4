# A failed invocation's folders were deleted after its failure, which did not list that

> Bug, [continuations](areas/continuations.md).

## How it showed

By reading [the first fix for abandoned locks](210-a-failed-invocation-kept-its-lock.md), whose own tests expected it. A failure listed a folder among
its writes, and home deleted that folder later. But a failure promises that no other write will ever happen. Home also deleted every empty folder,
so a folder that recorded "this order has been charged" was lost, and it released locks that guarded half-written data.

## Cause

The deletions were queued by the command that ended the invocation, outside its history, and any folder counted as a lock.

## Fix

The queue, its command and the store's extra call are gone. A failure that would leave a lock does not end yet: home adds the deletion to the
history as the next intent, and `Closing` sends it under that step's name. So it applies once, is listed, and is settled before the failure.

Only a folder named `NAME.lock` is released, and only if nothing was saved after it but other such locks and `NAME-journal`. What it protects
is then unchanged. That covers SQLite until it saves the database.

Other locks stay, which is a known issue. Releasing them, as the first fix did, is not safe: home cannot tell a finished update from half of
one, nor a lock file from data. [Journal 430](430-sqlite-stayed-locked-after-its-commit.md) releases SQLite's after a commit too.

## Test

`ClosingTest` has the order, the listing, a shard that is down, a late command, a later holder and what is left alone. `FilesOnAClusterTest`
looks at the store as soon as the failure arrives. `SqliteTest` shows that a database works once such a lock is gone. They replace the first
fix's two tests, which required the late deletion, and were not run against that fix.
`FilesOnAClusterTest.aLockIsReleasedEvenIfSomethingWasSavedUnderIt` is expected to fail.

## Cost

A failure that releases a lock waits for home's next review, and for two commits for each lock. If the lock's shard is down, it is suspended
until that is back, as it is for its last write. An entry and the command `Fail` have new fields.
