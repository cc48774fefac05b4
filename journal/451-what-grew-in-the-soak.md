# A node's memory had never been seen to level off

> Bug, [load](areas/load.md).

## How it showed

In [the first soak](75-an-hour-of-deploying-and-calling.md), resident memory still rose by 3 to 5% in the last twenty minutes.

## Cause

A soak was made small enough for its large bounds to be reached: three nodes of 1 GiB on two cores in all, three shards, records kept for 30 s, and 39 minutes. It made 177,377 calls and 121 deployments.
Every three minutes we took each node's native memory tracking and mappings, and one node's class histogram, which forces a collection there.

| MiB, on a node that was left alone | At the start | 6 min | 12 min | 23 min | 35 min |
|---|---|---|---|---|---|
| Resident, without files | 197 | 469 | 658 | 645 | 669 |
| The heap, as committed. Its limit is 338 | 49 | 177 | 337 | 337 | 337 |
| Compiled code and classes | 68 | 110 | 109 | 105 | 108 |
| The C library's arenas, with RocksDB | 51 | 117 | 131 | 137 | 140 |
| Live objects, on the other node | 15 | 53 | 57 | 63 | 64 |

- **Most of the rise is the collector's.** It widens the heap in steps, up to its limit, although live objects take a fifth of that. The memory plan counts the whole heap. Once it was there, resident memory was flat:
  from the middle third to the last it grew by 0.2% and 0.9%, and by 1.5% on the node whose heap had not reached its limit.
- **The logs' indexes** rose for twenty minutes, to 73,000 records, and fell to between 55,000 and 58,000 once the logs were trimmed. Ratis's shared names of entries were still rising towards that number.
- **Trimming the C library's heap** on one node kept it about 18 MiB smaller, which is not worth an option.
- **Some small tables were still filling:** the console's counts, the limits for each version, and a cache that is bounded by weight. The first two have their bounds in [bounds.md](../docs/placement.md#memory).
- **One thing had no bound:** [a configuration for each election](450-each-election-left-a-configuration-in-memory.md).

## Fix

Only that last one needed a fix. The soak had a bug too: it stopped a first run after 11 minutes, at a 404 for a bucket's deletion. In the second run each such 404 was for the repeat of a deletion that had got 504, and the soak now allows that.

## Test

```sh
./driftwood bench soak --minutes 39 --functions 40 --rate 80 --cores 2 --memory 1g --set cluster.shards=3 \
  --set invocation.keep_records=30s --set store.keep_replaced=30s --set store.upload_life=30s
```

Memory, threads, descriptors, mappings and disk all levelled off, within 1.8%. The run still failed, because on its busy machine it made 94.7% of the calls that were due, and 95% are required.
Nodes of this size use the serial collector, and larger ones G1. No run of a day has been made.

## Cost

None.

## What was tried against it

A second reader found that the soak excused a 404 after any repeat, even one that followed a 503. It now needs a try that got 504 or no reply. The soak was not run again.
