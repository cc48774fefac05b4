# What tasks read again did not count

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of [entry 658](658-reads-of-tasks-and-of-the-sdk-lost-updates.md) had a function look at a counter, take a lock, read the counter again in two tasks, and replace it. 13 of 24 calls failed as `conflict`. None did before that fix, or without the fork.

## Cause

A task told its parent only the span around all that it had read. That may have gaps, so it never counted as reading an older version's bytes again.

## Fix

A task also returns the version's size and the ranges that it read without a gap, and the parent counts those as it would its own reads. If a fork's tasks have read different versions of a file, none of them makes up for anything, as before.

## Test

The case `replace_what_tasks_read_again` of `ConcurrentFilesTest.aProgramThatHasReadTheNewerVersionMayReplaceIt` failed without the fix. Three new cases guard the other side: a part left unread, a gap, and tasks that read two versions.

## Cost

A task's continuation and ending have a few more bytes for each range, and both formats have changed. Only a task's first eight separate ranges of a file count, so a program that needs more can still fail as `conflict`.
That stays open, and `ConcurrentFilesTest.aTasksNinthRangeCountsAsReadAgain` is expected to fail.
So is `anOutdatedDescriptorThatNoTaskReadsIsNoConflict`: a fork under a lock counts as reading every outdated file that is still open. The author of those tests found that while writing them.

## What was tried against it

A tester ran six counters on three nodes, 24 calls each, whose tasks read the newer version, the older one or both, with and without a lock. None lost an update, and the case above had no conflict.
