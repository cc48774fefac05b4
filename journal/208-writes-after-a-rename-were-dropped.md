# Writes after a rename were dropped

> Bug, [continuations](areas/continuations.md).

## How it showed

A program opened a log, another client wrote it, and the program renamed it. `write`, `fsync` and `close` on the open descriptor then
succeeded, and the line was in no object.

## Cause

The descriptor was pinned to the older version, so the rename copied the newer one into another inode. The descriptor's own was then marked as
unlinked, and those are never saved.

## Fix

A rename first saves every changed inode of the old name, and then moves the descriptors that can write to the renamed one. What was read goes
with it, so an edit that rests on the older version is a `conflict`.

## Test

`ConcurrentFilesTest.aDescriptorFollowsItsFileThroughARenameThoughAnotherHasWrittenIt` and
`anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween` fail without the fix. In the first reproduction the line is now saved.

## Cost

None that we know of.

## What was tried against it

A second reader went through renames with several descriptors, and onto a file that was read under a lock, and found nothing.
