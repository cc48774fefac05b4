# A stalled disk took every carrier thread

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the disks stalled one node's writes while large objects were put through another. After 15 s the first node answered nobody, not even its health check.

## Cause

Each chunk from a peer was written on its virtual thread, which keeps its carrier during a system call. A few hundred chunks took them all.

## Fix

Chunks are written on the disk's own eight threads, as clients' uploads already were. A seal checks its file on those threads before it writes anything, so it waits there too.

## Test

`BlobStoreTest.aChunkThatWaitsForTheDiskHoldsNoCarrierThread`.

## Cost

Two switches of thread for each chunk of up to 256 KiB, which was not measured.
