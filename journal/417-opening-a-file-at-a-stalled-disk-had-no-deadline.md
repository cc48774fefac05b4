# Opening a file at a stalled disk had no deadline

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and shown in tests. A read never ended if its node's disk did not open the file, or did not give the version's row. Nor did a read through a node with a frozen disk, once
that node began a cached copy, although the bytes came from healthy holders.

## Cause

Those calls were made on the request's own thread, and a wait for a disk cannot be interrupted.

## Fix

A file is first found by a thread of the node, and so is a version that is not remembered (`DiskLookUps`). A request waits 2 s for that, and then turns to another holder, or asks again until its deadline.
A file that was found in the last ten seconds is opened directly. Cached copies are made, written and deleted by threads of the node too. One that takes over 3 s is done without, and so are all for the next 15 s.

The other calls to the disk on a request's path were gone through, by reading. Pushes, seals, pulls and renditions reach a disk only in a call whose caller has a deadline. An upload's draft is read by its couriers and
deleted in the background. Spilled continuations were mended in [entry 523](523-a-spill-at-a-stalled-disk-had-no-deadline.md).

## Test

In `FrozenDiskTest`: `aHolderWhoseDiskDoesNotOpenAFileReadsItFromAnother`, `aHolderWhoseDiskDoesNotFindAVersionAsksTheShard` and `aReadThroughANodeWhoseDiskTakesNoWritesDoesWithoutACachedCopy`.
Each was seen to time out on the old code. A pipe stands in for the file that does not open.

## Cost

A change of threads, and one more open, for the first read of a file in ten seconds. A change of threads for each look-up of a version that was not opened in the last 30 s, and for each chunk of a cached copy. None was measured.
If the kernel forgets a file within those ten seconds, and the disk stalls just then, its opening still waits.

## What was tried against it

A second reader showed that spills did hang. So did [the loading of code](524-a-stalled-temporary-folder-failed-calls.md), which passes through a temporary file.
