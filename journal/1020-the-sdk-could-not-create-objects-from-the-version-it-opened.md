# The SDK could not create objects from the version that it had opened

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of [entry 658](658-reads-of-tasks-and-of-the-sdk-lost-updates.md) had a function cut a log into new objects, each with the condition of absence, while a client rewrote the log. All 8 calls failed as `conflict`. So did
those that made an output folder and used `dw_put` beside it. Both had succeeded before that fix, and the same program with `O_EXCL` files still did.

## Cause

The first output counts as a lock. Until a name shows itself to be one, a run that has read an outdated version may still create files, but the SDK's writes had no such exception.

## Fix

They have the same one. Such a write is made on the condition of absence, and is a `conflict` if it would have overwritten something or the name is later removed.

## Test

`ConcurrentFilesTest.theSdkMayCreateObjectsFromTheVersionThatItOpened` failed without the fix. The two tests after it guard the other side.

## Cost

As with files, a run that then removes the name fails with those objects saved, and lists them.

## What was tried against it

On six nodes, four calls at a time opened a counter through the SDK, took a name, and then read and replaced the counter, in 48 rounds. Some first wrote or appended to a new object. One call succeeded in each round, and no update was lost.
