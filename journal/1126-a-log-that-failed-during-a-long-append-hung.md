# A log that failed during a long append hung

> Bug, [replication](areas/replication.md).

## How it showed

A reader of the fix of [entry 632](632-two-more-hangs-of-a-closing-replica.md) suspected it, and a fixer forced it in a test. It was not seen on a real node.

## Cause

Ratis queues 4,096 tasks for a log's writer, and one message to a replica that is catching up can carry more small entries than that. Whoever appends them then waits for room, and holds the log's lock.
If the disk filled just then, the writer waited for the thread that trims the cache, which could be waiting for that lock.

## Fix

The queue is limited only in bytes. Those 64 MiB are far above the 1 MiB of a message, and a replica takes one message at a time.

## Test

`LogSegmentsTest.aLogThatRunsOutOfRoomDuringALongAppendDoesNotHang` was seen to fail without the fix. It takes Ratis's steps by hand, and fills no disk.

## Cost

None was measured.
