# A cheaper scatter: reading ahead won, and a call for each node lost

> Decision, [store](areas/store.md).

## Cursors that last between pages

A query costs as much as dozens of the entries that it returns, and at 120 shards each gives a page only eight. A listing promises the writes from before it began, so its later pages may be read early.
The token now names the walk, and a node fetches 4, then 16, then up to 160 entries' worth of pages for each shard, as far as half of the listings' memory allows. Twelve shards read nothing ahead.

Core-ms for 1,000 keys, in one run of `bench shards --keys 60000`. A million keys were not run.

| | 12 shards | 120 shards | Ratio |
|---|---|---|---|
| Page by page, with `marker` | 34.7 | 105.2 | 3.0 |
| Reading ahead | 29.8 | 36.8 | **1.23** |
| Reading ahead through an index | 42.6 | 37.1 | 0.87 |
| A scan, in no order | 11.7 | 8.4 | 0.71 |

So a walk needs no index. With thousands of shards the memory limits the window before the rule does: 100 MiB hold 200 pages, which is 20 entries a query at 9,600 shards.

## One call for each node

1a44548c sends the scans that wait for one leader together, and 130ad738 takes that out again. Core-ms for a page of 100 keys, in four alternating rounds on one cluster:

| | A call for each shard | A call for each node |
|---|---|---|
| 12 nodes, 48 shards | 68, 60, 61, 65 | 86, 76, 83, 81 |
| 3 nodes, 120 shards | 71, 53, 58, 67 | 72, 70, 84, 75 |
| The same, once read barriers shared their calls | 59, 61, 56, 54 | 60, 65, 73, 58 |

The same code on both sides differed by up to 15%. The guess was that the call is half of a query's cost. But each shard still needs its barrier, its thread and its iterator, and this version
added a queue at the sender and a second hand-over at the receiver. It was not profiled, and one that answers all of a node's shards on one thread might yet win. It could never win more than the four shards that a node leads.
