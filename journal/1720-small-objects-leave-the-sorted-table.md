# Small objects leave the sorted table

> Decision, [store](areas/store.md).

## The problem

Objects of up to 64 KiB were rows, so every compaction copied them: 14 bytes were written for each one stored once a shard had 3 GiB.

## The options

Both were built in ea563c40 (`ValuePacks`, `ValueLayoutComparison`), and the packs were removed in the next commit. One run each, on a busy
machine, with 200,000 values of 10,000 bytes (1,907 MiB), a flush every 400, and no Raft log. Each cell is MiB written, and seconds of CPU.

| | RocksDB's blob files | Packs of our own |
|---|---|---|
| Filling | 2,418, 13.5 | 2,427, 11.9 |
| Space, and files to transfer | 1,950 MiB in 511 | 1,939 MiB in 40 |
| 50,000 reads | 2.1 s, with a compaction still running | 1.0 s |
| Scrubbing | 0.7 s | 2.9 s, in naive code |
| The seed of a split | 0, 0.01 | 0, 0.01 |
| Deleting the oldest quarter | 19, 0.5 | 54, 1.4 |
| Then half of the newest quarter | **1,843**, 6.2 | 283, 2.2 |
| Then half of the rest, as after a split | 618, 2.6 | 617, 3.7 |

## The choice

Blob files. They tie in the cases that make up a cluster's life: filling, expiry by age, and splits. Packs win when garbage is only in young
files, since RocksDB collects from the oldest file on, and they make fewer files. But the packs that were measured are the easy half. They lack
counts of garbage that survive a crash, a way to keep a pack for a reader's snapshot, and a tag that tells an address from an old row's value, which
needs a migration. Blob files get all of that from the manifest, and a state stays one checkpoint. An old table's values move out as it is compacted.

Transfers were not timed. Packs could be made equal on all replicas, so that a transfer skips them by hash. Blob files differ between replicas.

## Measured on a node

One shard, puts of 10,000 bytes through HTTP, by the kernel's count of the process's writes, log included: 2.45 bytes for each at 0.5 GiB, 2.58 at 2.5 GiB, and 2.61 at 5 GiB.
The floor is 2, for the log and the blob file. Resident memory stayed at 579 MiB from 4.5 to 5 GiB.

## Cost

Blob values are in the page cache and not in the block cache. The Java binding cannot check a blob file, so `BlobFileCheck` knows its format. There is a file
for every 4 MiB written, and no shard with more than about 1,300 was tried.
