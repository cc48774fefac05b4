# Rewrites rest, and repair was mismeasured

> Decision, [store](areas/store.md).

## Rewrites

Scattered deletes had `SpaceReclaimer` copy a whole shard at full speed. RocksDB's rate limiter was rejected without a run: it slows flushes too, and a slow compaction keeps
the one thread that all of a node's databases share. So a step is now 128 MiB in place of 1 GiB, and the node rests a second for each 32 MiB that it wrote. A disk that is short of room does not rest.
Deleting 4% of a shard can still rewrite all of it, only slowly.

## Puts for the log

One of 64 to 256 KiB was charged like an upload of a file, though it has up to eight times as much on the heap. My first fix charged a flat 2 MiB, with which ten slow senders would have taken all
of a small node's budget for uploads. Now each extent is charged as it is read, from half of that budget, and a put that finds no room becomes a file.

## Repair

Journal 1702 found that a replaced disk doubles the time of a repair. Its second repair ran on the same cluster as the first, with warm code and the files that the first had left behind.
With a cluster for each, and no change to repair, twelve nodes with 4 GiB took 7.05 s without a replacement, and 1.17 times that with one. That is one run. The new node, whose JVM was cold, got two of the twelve shards and finished last.

One receiver fetched 498 MiB/s with 2 GiB, in one run, and 47 of 47 puts meanwhile took under a second. The code is that of journal 1724, whose 205 and 310 MiB/s came from cores that other work also used.
The receiver spent 3.5 ms of CPU on a MiB and the senders about as much, without the optimising compiler, which kept the four cores over 80% busy. `dd` wrote 290 MiB/s there with a sync for each 6 MiB, and 1,200 without.
