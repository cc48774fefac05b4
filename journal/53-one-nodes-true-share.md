# One node's true share

> Decision, [store](areas/store.md). Does a node cope with its share of 90 million objects? Yes, in under 1 GiB.

**Problem.** At the target a node holds 450,000 object entries and 17.5 million invocation records, and no test had more
than a few thousand. A day of real traffic takes a day to send, so `bench share` applies it to the stopped node's tables with
the real machines, which took eight minutes. The objects' files are real, but have 512 bytes each.

We expected the walks over every file after a restart, or expiry, to break. Neither did, and the node was left as it was.
All runs used the same 5.6 GiB of tables, a node of two cores and 3 GiB, and a host that was busy with other work.

| Run | Object, over empty | Record, over empty | Serving after a restart | Most resident |
|---|---|---|---|---|
| One look-up at a time | 1.05 | 1.40 | 7.4 to 11.5 s | 594 MiB |
| Four at a time | 1.04 | 1.65 | 6.3 to 11.4 s | 557 MiB |
| The same, with 80% of RocksDB's cache kept for indexes and filters | 0.97 | 1.66 | 5.3 to 7.7 s | 581 MiB |
| Four at a time, after 11 minutes of functions and one expiry | 1.15 | 1.66 | 7.1 to 10.8 s | 731 MiB |

One at a time flatters the ratio, since the fixed cost of waking threads is then most of both sides. So the benchmark asks
four at a time. Giving indexes priority gained nothing, and was not kept. The tables are twice what the cap leaves for the page
cache, so we take the rest to be reads of the records themselves, but did not profile that.

**The margin.** A record costs 260 to 380 µs more CPU when the node is full, on top of 430 to 920 µs. A faster path through HTTP
would raise the ratio with no look-up getting slower.

**Listings** stay one query to every shard, since keys are spread by hash. Reading ahead for later pages would have made each
page older than its request, and an ordered index would have put a second shard into every write. What was unbounded is the
number of rounds: when every shard has keys in every folder, each was asked again with twice the limit, up to nine times.
Now the second query asks for all that can still fit on the page, and is the last.
