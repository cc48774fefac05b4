# A slow disk took a node past its memory

> Bug, [replication](areas/replication.md).

**Found by** an outside test of limits. A node of 1 GiB with 40 replicas and syncs of 150 ms reached 1,136 MiB.

**Cause.** RocksDB's limit on write buffers only starts flushes. While those lagged, each database could hold 16 MiB.

**Fix.** Before a replica applies an entry it asks the `WriteBufferBudget`. If that is full, it flushes its own buffers and waits, while its entries gather on the disk. A replica that holds next to nothing never waits.
RocksDB's own stall was not used. It waits for memory that idle databases hold, which nothing flushes, and it would stall inside the lock that readers take.

**That alone was far worse for clients.** The node went on leading, and each of its commits waited behind forty small flushes on RocksDB's one thread. Each row is one run of 24 or 30 s, with 32 clients that put 120 KB:

| | Saved | 503 or 504 | RocksDB's memory |
|---|---|---|---|
| No bound | 2,790 | 1 | 314 MiB, and growing |
| The bound alone | 418 | 122 | 24 MiB |
| And eight flushes at once | 1,544 | 46 | 27 MiB |
| **And no leading while flushes lag, or with a backlog** | **2,965** | **0** | **27 MiB** |

In the third run the node had handed its leads over. It probably took them back with much still to apply, since its log was complete and its disk did not count as slow.

**Tests.** `WriteBufferBudgetTest`, and `LogMemoryTest.aFollowerThatHasMuchToApplyDoesNotTakeTheLead`.

**Cost.** If every disk is slow, writes go only as fast as small flushes do, where memory used to absorb a burst.
