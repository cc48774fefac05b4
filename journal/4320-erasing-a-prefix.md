# Erasing a prefix

> Decision, [store](areas/store.md). How does a site show that a user's photos are gone? Each shard drops their rows, and an expiry in its state then has every replica purge its own files.

## The problem

A user found a small object's bytes in a shard's log 25 minutes after its delete. Nothing bounded that time. Ratis closes a segment only at 1 MiB or
a new term, and 8,192 entries are kept for peers. Tables are rewritten only beyond 1% of waste. A large file stays for `store.upload_life`, and a
deleted object for a day. A rendition outlives a watermark that it shows.

## The rule

1. Every shard drops the prefix's rows, in steps of 512 (`PrefixErasure`).
2. The erasure then draws a number, and each shard queues it among its expiries. So it expires after everything that was deleted before it, such as the parts of uploads.
3. A replica whose state has a later erasure than the note beside its tables cuts its log and rewrites its tables (`ReplicaPurge`).

The third is all that a returning node, a newcomer or the child of a split needs. `--wait` drives nothing: it asks each node which files are left.

## Options that were weighed and not built

| Question | Option | Why not |
|---|---|---|
| When are files purged? | Always, within the hour | Every shard deletes rows each hour, and RocksDB can only rewrite blob files from the oldest on. By arithmetic, a node with 70 GiB of small objects would spend 37 minutes of each hour at its pace of 32 MiB/s, and no log would outlast an hour's absence |
| Which shards? | Those that had such a key | No shard knows what it deleted last week, and those bytes may still be in its files |
| How are keys found? | A listing, and a delete of each version | It misses kept deletes, chains that only a link reads, and the rows that a split leaves |
| When is the purge due? | At once | Freeing a new file means retiring its ticket, which would fail the uploads under way. One wait also bounds how often a busy site rewrites its tables |
| How is the open segment closed? | Roll it by reflection, or hold an election | The first leaves an empty log, which nothing here has met. The second stalls writes. We make the segment look full, and the next tick closes it |
| Which set-aside copies go? | Those older than the erasure | Retired folders and damaged logs have no such note. After a cluster's first erasure none is kept for its day |
| An origin's keys | A row for the whole prefix | Look-ups, listings and `copy_rest` would each need a case. Uncopied keys are listed and deleted, so an erasure needs the origin to answer |

## Measured

Three nodes with default settings and their client shared three cores of a machine whose load was 80 to 95. Each figure is one run.

| What | Time |
|---|---|
| Putting 100,000 objects of 1.5 KB, for comparison | 82 s |
| Erasing them, until the receipt | 50.6 s |
| Erasing 1 object, 5 of 2 MB, and none, directly after that | 1.4, 1.3 and 1.0 s |
| From the first receipt until every node reported its files clean | 13 min 11 s, of which about 12 are the expiry. No file then had the objects' mark. The folders went from 1,725 to 624 MiB |

We expected a few seconds for the 100,000. It was not profiled. Each key opens about seven iterators and queues an event, on every replica.
A large node was not measured, so the manual's 70 GiB is the pace times the 40 minutes that the hour leaves.

Four nodes then took writes for 130 s, with `store.keep_replaced` at 2 s, 149 erasures, and 7 kills and pauses. All 6,149 saved writes read back, no erased
object could be read, and no file had their mark at the end.

`ErasedFilesTest` fails without the purge, on a log, a table and its parity. `EraseTest` fails on the watermarked rendition without the check of further objects.

**A wrong guess.** We first cut a leader's log only as far as its usual rule allows, which keeps 16 entries behind the slowest follower. The tests tick each
second, and only showed some replicas finishing late. With default settings, a later erasure in an idle cluster left every leader with its segment three ticks on, and would have for 17 minutes.
A purge now cuts to the entry before the follower's last. The time above is from before that change, when collecting the 100,000 had probably supplied the entries.
With a tick every 10 s, an idle cluster is now clean 60 s after its receipt, of which 50 are the expiry. A second run of faults, with 93 erasures and 3,615 writes, lost none.

## What it costs

The server grew by 864 lines without imports and comments. A cluster that never erases pays one call for each look at a shard's clock. One that has
erased rewrites each new replica once.
