# Why resident memory rises at first

> Decision, [clients](areas/clients.md).

At 400 calls a second, a new node's resident memory rose by 11 MiB a minute for 11 minutes, and nobody could say where that ends.

I ran `sample` with an output on three nodes of 3 GiB, at 260 to 470 calls a second for nine minutes, with native memory tracking. The rise was 14 MiB a minute.

| MiB, on one node | After 0.5 min | 4 min | 9 min | What bounds it |
|---|---|---|---|---|
| Resident | 389 | 458 | 518 | |
| The heap, as committed | 106 | 156 | 186 | A third of the node's memory |
| The live heap | | 47 | 54 | See below |
| RocksDB's cache and write buffers | | 14 | 39 | The consensus budget |
| The rest of the JVM | 285 | 272 | 272 | Level |

Two bounded things are filling, and together they are 55 of the 60 MiB between the last two columns.

- **RocksDB's cache** grows by 5 MiB a minute towards its budget.
- **Ratis's index of its log** takes about 110 bytes of heap for each entry on disk. Those went from 42,000 to 98,000, which is all of the live heap's growth. A group
  is meant to keep 8,192, and there were about 14, so they were nearly full. `MinHeapFreeRatio=60` has the JVM commit at least 2.5 times what lives.

My first guess was the C library's arenas. They can account for 5 MiB at most. I found no leak, and changed nothing. I did not run long enough to see either level off.
