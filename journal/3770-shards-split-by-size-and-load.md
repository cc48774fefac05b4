# Shards split by their size and their load

> Decision, [replication](areas/replication.md).

## The problem

Shards split only with the number of nodes. At 40,000 thumbnails a second, each of 600 nodes gains 150 GiB of rows a day, so a replica would hold 4.5 TiB after a year. Its repair would take six hours, and a scrub at 16 MiB/s six weeks.

## The rule

A leader splits a shard that has been over `cluster.shard_size` or `cluster.shard_rate` at every look for a minute. Load counts only if each half would get a fifth of the last 256 commands. No shard is split that is eight times narrower than the mean,
since its size is then one key's, or whose holder has 256 replicas. The split itself is [unchanged](47-a-shard-freezes-to-split.md).

| How to know a shard's size | Why not, or why |
|---|---|
| A counter in its state | Exact, but old shards need a migration through the log, and every write pays |
| The node's used space, by the shard's share of hashes | Wrong on a shared disk |
| `BucketUsageMeter` | It reads every row, which takes hours, and starts again with each new leader |
| **RocksDB's live bytes, and a sum over the rows of files** | Chosen. It rests 200 times as long as it works. A half has no size until it has dropped the other's rows, or it would split again at once |

Only the last was built. 512 GiB keeps a year at 192 replicas a node. Half of that would halve a repair, and double the table below. **5,000 commands a second is a guess:** it is far above what any shard of a benchmark gets, and what one group can commit was not measured.

## What else had to change

| Found | Before | After |
|---|---|---|
| The planner counted replicas, so it moved data whenever only some shards had split. It now weighs widths. Data copied over the least, growing from 6 nodes to 60 by 1, 6 and 54 | 1.12, 1.05, 1.74, [as first measured](47-a-shard-freezes-to-split.md) | 0.98, 1.00, 1.23 |
| Each split sent every node the list of all shards | About 14 bytes for each shard | Under 200 bytes |
| After a join, `LeaderBalancer` searched the whole cluster in vain from each node. One plan for 600 nodes, with 2,400 and 38,400 shards | 0.96 s, **55 s** | 0.03 s, 0.37 s |
| A revived map's group was sent the whole map, which no longer fits in a command beyond about 24,000 shards | | It is sent the difference. One that has no copy left still meets that limit |
| Replicas' memory was in no budget | 3.3 MiB each | Those beyond 24 take it from the cache of objects |

A run of `BalancingTest` with `-Ddoublings=4` was given up after 280 s, before the mending of `LeaderBalancer`. The figures for large maps are of maps that were built directly, the best of three.

## What a replica costs

Three idle nodes on three cores of a busy machine, over 20 s, without the JIT's threads. "After" lacks one thread of Ratis for each replica, which only slept.

| Replicas | 12 | 100 | 192 | 500 |
|---|---|---|---|---|
| Of a core, before | 2.6% to 2.9% | 7.0% to 7.3% | | 22% to 25%, and 16% two minutes later |
| After | 2.7% | 7.6% to 8.0% | 14% | 27% to 32%, beside other work |
| Threads, before and after | 125, 112 | 627, 526 | 956 | 2,895, 2,394 |
| Anonymous memory after, MiB | 316 | 562 | 816 | 1,938 |
| CPU of all three for each of 100 puts a second, ms | 6.7, 7.1 | | 10.8, 9.4 | |

So the cost is linear, and the dearer puts are about what the idle nodes use anyway. At 500, a third of it is Ratis's three timers for each replica, a sixth the flush that follows each minute's tick of a shard's clock, and the rest a dozen chores that look at every replica.

## What stands in the way

- Each round of the witnesses carries a promise for every replica, and a witness's record has 32 KiB. That is why splits stop at 256.
- Each node encodes and saves the whole map at each change.
- Leads are balanced by their number, not their width.
