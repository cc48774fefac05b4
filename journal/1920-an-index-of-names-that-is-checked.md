# An index of names, checked against their shards

> Decision, [store](areas/store.md).

## The problem

A page of a listing asked every shard and needed them all. So did a program's `stat` of a missing file, since the name might be a folder. With 2,400 shards under churn, some shard is down over half of the time.

`bench shards --keys 60000`, one run, on four cores of a busy machine. Nodes that crowded lack the optimising compiler, so only the ratios carry over. Core-ms on all nodes, the least of three rounds:

| | 12 shards | 120 shards | Ratio |
|---|---|---|---|
| A page of one album of 100, no index | 12.9 | 82.6 | 6.4 |
| The same, indexed | 21.6 | 31.3 | **1.45** |
| A page of 600 folders, no index | 167 | 2,035 | 12.2 |
| The same, indexed | 159 | 172 | 1.09 |
| `stat` of a missing file, no index | 11.5 | 90.8 | 7.9 |
| The same, by default, once the bucket has its index of `.jpg` folders | 10.7 | 10.9 | **1.02** |
| The same, with a full index | 6.6 | 5.8 | 0.87 |
| A put, no index | 2.5 | 4.4 | |
| The same, indexed | 5.3 | 6.5 | |

An index loses at 12 shards, and adds 2.1 to 2.9 ms to a put. That would be 3% to 4% of a call of the main job, which was not run with one. So a bucket chooses, and the default is none.
A `stat` is three queries, and should not cost 6 to 11 ms. That was not traced. The puts were measured before nodes remembered the names that they had added.

## What the entries hold

- **Fed by the outboxes.** It would cost writers no wait, but it lags, and a listing promises every earlier write. Not built.
- **Whole versions, with a pending mark that is settled later.** A page would be one query. But every change of a key would have to pass the index, expiry and the collection of orphans included, and one that did not would be a wrong answer. Not built.
- **Names only, which are checked at their shards.** Chosen. Only a write that can make a name has to pass the index, and staged rows, orphans and delete markers are judged by the code that judges them in any scan.
  A page of N keys asks up to N shards, so its cost grows until there are more shards than keys in it.

## Three copies

With one copy, a page fails while the shard of its range is down, although that shard has none of its keys, and a write fails twice as often. Two of three costs a second commit and needs no single shard.
If each shard is down 0.04% of the time, independently, the index adds 5 in ten million to that. Shards of a small cluster are far from independent: see the faults below.

Ranges are rows in ordinary shards, at hashes of their own, so they need no new groups, and move, split and are repaired as objects are. They form a B-link tree, because then a directory that is stale or half updated only costs a hop.
Empty ranges are unlinked, or a bucket of expiring, time-ordered keys would make every listing walk through all that it ever had.

## Removing a name

An absent object may be one whose write is on its way. A timeout would need a clock. Instead an entry has the catalog's revision that admitted its writer, and the fence that deleting a bucket uses bars older writers first.
So a shard's write path did not change. The price is a change of the catalog each minute for every indexed bucket with deletions, which every node fetches.

## `stat` in a bucket that has chosen nothing

Registering every folder would cost a commit for each output in a layout such as `thumbs/ID/256.jpg`. Letting a deployment declare that missing names are no folders would give wrong answers.
A missing output looks like `cat.jpg`, and hardly any folder does. So a bucket indexes only the keys inside folders of the shapes that programs often miss, and that index is usually empty.
Programs that run `mkdir` for each output miss the shape of real folders. Their bucket's writes then pay, also after those programs have stopped, until its owner turns the index off.

## Under faults

`chaos --seed 10077 --traffic throngs --rate 20 --minutes 3`, with kills, churn, splits and an empty disk, on five nodes that saturated their four cores. The load's buckets were indexed by a temporary change.

| | Accepted calls with a majority that succeeded | Broken |
|---|---|---|
| No index | 99.97% | Nothing |
| Ranges of 1 KiB, and a fence every 3 s | 97.14% | PROGRESS |
| The same, after the two changes below | 93.98% | PROGRESS, ISOLATED, and ANSWER twice, at up to 30.4 s |
| As it is shipped, but for the last change below | 98.28% | PROGRESS |
| No index, on that same build | 98.78% | PROGRESS |

No run lost a key, or broke any other promise about data. The second showed that an attempt which could not reach two copies stopped without naming a shard, so its call used up its attempts. It now waits for that shard, as for its own.
And every write of a hot key paid two commits, so a node now remembers the names that it has added. In the third, the failures that named a cause were mostly of overload and contended keys. The guess, which was not tested,
is that each fence turns a hot key's whole line away. The pruner now lets the leases run out before it sets one. One run of each cannot show whether an index makes calls fail that would not otherwise.
