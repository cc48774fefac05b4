# Batches of deletes killed a node

> Bug, [clients](areas/clients.md).

## How it showed

A key that may write to one bucket sent 3,400 `DeleteObjects` requests at once, each of 2 KB with 64 keys. A node of 1 GiB died with `OutOfMemoryError`.

## Cause

A batch was charged for its text, and then had 64 deletes under way, each with a thread. Aborting or completing a multipart upload removes its parts in the same way, and an abort was charged nothing.
3,400 aborts of one upload raised the live heap to 94 MB.

## Fix

A batch's lease covers its deletes and its results, an abort takes a lease, and a completion charges its connection for the removal.

## Test

Three tests in `WaitingWritesTest` failed without the fix. The same batches now get 200 or 503 `SlowDown`, with 103 MB live.

## Cost

A node of 1 GiB works on about 30 full batches or aborts at once. Further ones wait for 1.5 s, and then get `SlowDown` with nothing done.

## What was tried against it

A second reader sent batches, aborts and uploads to a real cluster with shards down. [They kept the memory from requests for healthy shards](860-writes-to-a-dead-shard-took-all-buffers.md).
