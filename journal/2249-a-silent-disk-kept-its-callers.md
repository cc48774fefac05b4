# A silent disk was given up, and kept every thread that had touched it

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the core made every call on a node's further disk hang. The node gave the disk up after 30 s, and a minute later had fetched none of its files.

## Cause

Repair, collection and the handlers of uploads looked for files on every disk from their own threads. Giving a disk up freed none of them, nor the locks that they held.

## Fix

`DiskCalls` makes each call to an extra disk on another thread, and fails its caller when the disk is given up. Waits for its queue of reads end then too. The main disk's calls stay on their callers' threads.

Replacing the upkeep's threads would have been less code, but would have left their locks held. It was not built.

Three kinds of call still use their own thread: the deletion of a file that was already detached, a read of an upload's own draft, and some calls on cached copies.

## Test

`DiskSetTest.nobodyGoesOnWaitingForADiskThatHasBeenGivenUp`.

## Cost

Two switches of thread for each call to an extra disk, which was not measured. A silent disk keeps a thread for each call that was under way.
