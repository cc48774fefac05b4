# What allocators kept took a small node past its memory

> Bug, [load](areas/load.md).

**Found by** comparing what nodes held with what their budgets allow, under several floods at once: 900 clients with 60 KB of arguments, 24 with heaps of 16 MiB, 450 that put 100 KB or 4 MiB, and 100 that read 8 MiB.
Three nodes shared four cores. A node of 512 MiB held 535 MiB of anonymous memory after 30 s, and 580 MiB after a minute. The kernel had no limit, or it would have killed that node.

**Cause.** Three things kept memory that its users had given back.

| Who | Kept | Fix |
|---|---|---|
| The C library, after RocksDB and the compilers | 45 to 76 MiB | The JVM trims it every second |
| Netty's pooled allocator, which has two arenas for each core | About 24 MiB on four cores, and more with each core | One arena. It serves only large buffers, so its lock is seldom taken |
| Jackson, in a soft reference for each connection's thread | 23 to 53 MiB of heap, which made the heap grow to its limit | A bounded pool, as the gateway had already |

With all three the nodes peaked at 498 to 500 MiB in one run of 30 s, including 6 MiB for the JVM's own tracking. That leaves little room on the smallest node.

**Not built.** Each log has a write buffer of 1 MiB, whose unused pages could be given back. That would not lower the worst case, and a mistake would corrupt a log.

**Tests.** `AllocatorsTest`, and `HotObjectsTest.readingArgumentsLeavesNoBufferWithTheThread`.

**Cost.** Trimming locks each of the C library's arenas for a moment. Its effect on speed was not measured.
