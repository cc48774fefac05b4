# A read at a stalled disk had no deadline

> Bug, [replication](areas/replication.md).

## How it showed

One node's disk stalled while every shard had a healthy majority. Of 600 gets at that node, 5 to 7 had no answer after 25 s.

## Cause

A node asked its own replica on the caller's thread, so the deadline held only where that replica heeded it. A follower that is catching up for a read takes the gate
that a stalled append holds, and Ratis and RocksDB have more such locks. Reads of files waited for the disk's queue with no deadline either.

## Fix

The replica here is asked on a thread of its own, and given up on like any other (`Router`). A reader of a file waits until its deadline, and
turns to another holder once its own disk has fallen far behind. A read that is given up on can no longer write to the caller's buffer. A cached copy is waited for 1 s. An upload's spool is written by threads of
the node (`DiskWriters`), so an upload at a frozen disk gets 503 in time.

## Test

`OutOfRoomTest.aReadAtAReplicaThatItsDiskHoldsUpIsAnsweredByAnother` and `ShelfTest.aReadAtAStalledDiskEndsAtItsDeadlineAndLeavesTheBufferAlone` each fail without their fix.
So does `FrozenDiskTest`. The first reproduction, run with the JVM engine, now leaves none of its 600 gets unanswered.

One case of `StalledDiskTest` had a single get wait for as long as the disk was stalled. It now asks again after a 503.

## Cost

Each query or command for a replica on the same node starts a virtual thread, and each step of an upload changes threads. Neither was measured.

[Entry 417](417-opening-a-file-at-a-stalled-disk-had-no-deadline.md) does the same for opening a file, and for finding a version.
