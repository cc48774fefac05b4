# Replicas filled the heap

> Bug, [replication](areas/replication.md).

**Found by** an outside test of limits. Nodes of 1 GiB with 256 replicas ended with `OutOfMemoryError` under eight clients. Splits went that far whatever the memory.

**Cause.** Each log cached its open segment and a closed one, 1.5 to 1.9 MiB. Reading Ratis showed three more things that no budget paid for:

| What | Size |
|---|---|
| A record for each entry on the disk | Over 200 bytes by its classes' layout, for up to 131,072 entries of each log while a peer is away |
| A message for each follower, which is held for as long as it is away | 1 MiB, in three copies while it is sent |
| A whole segment for each entry that is not cached | 1 MiB |

**Fix.** All logs share 3% of the heap, and at least 20 MiB, in equal parts (`LogMemory`). A log caches only its latest entries, reads others singly, and indexes an entry in four bytes.
Messages, the backlog, and the log that is kept for an absent peer each fit that part. Long logs are opened one at a time, since Ratis first builds its own index.

The map now has each node's `memory`, and no shard splits while a holder has 40 replicas for each GiB. Repairs and drains ignore that, since a missing copy is worse.

| Option | Why not |
|---|---|
| One cache that evicts the least recently used entry | Each log's thread would lock the others' caches. A miss costs only one read from the page cache |
| Smaller segments | Each new segment costs a sync, and a large entry would still stay in an idle log |
| Ratis's own loader for the open segment | It reads the whole file, whose end is being written, under a name that may have changed |

**Tests.** `LogMemoryTest`, and `BalancingTest.shardsOverTheirLimitsSplitOnlyAsFarAsTheirHoldersHaveMemory`. The case then wrote all of its 750 MiB, and each node held about 930 MiB.

**Cost.** Nodes of over 2 GiB have up to 3% less for their other budgets. At first logs had a twentieth of the heap, which by calculation left a node of 2 GiB only 10 MiB beside the largest function. A node of 1 GiB with 13 replicas keeps 53,000 entries of each log for an absent peer, and kept 131,072. The map's format has a new field.
