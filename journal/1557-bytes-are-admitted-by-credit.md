# Bytes are admitted by credit

> Decision, [replication](areas/replication.md).

## The problem

The campaign caps disks at 256 KiB a second. A disk cannot be told to drop what it was given, and every vote and ending waits behind it. By reading, a disk that had just turned slow could be given:

| What | At most | Time at 256 KiB a second |
|---|---|---|
| Files, before a late step had shown it to be slow | 16 MiB, and 8 MiB in one step | 64 s. [Entry 821](821-slow-disks-lost-their-leaders.md) saw 30.6 s |
| Commands of clients, for as long as they kept coming | 1 MiB an entry, and 4 MiB queued, in each group | 20 s a group |
| A follower's backlog, even in groups that did not need it | 1 MiB in each group | 4 s a group |
| A table's flush, every 30 s | 8 MiB in one sync | 32 s |

## Options

| Option | Verdict |
|---|---|
| One account of bytes a second for each node, told to its leaders | Throughput shows a disk's speed only while it is saturated. A disk that takes 1 s for any sync would be measured ever slower. Not built |
| Fixed small limits | They cost every quick disk. Not built |
| **One rule, `WriteCredit`, wherever bytes wait for a sync:** as many as were last synced in the allowed time | Chosen. Each user sees the whole queue at the disk in its own delay, so they share it with no message |
| `SyncWindow`'s allowance for a disk's own latency, for logs too | With several users each would take the others' queue for latency, and all would grow together. So logs have a fixed second, and a disk of 1 s a sync gets the least credit |

- `NewDataAdmission` refuses the commands that a nearly full disk refuses, and only while a commit needs a slow disk. Endings are never counted, so no queue is reordered.
- `AppendCredit` shortens an append. A group that needs the disk may take a second, and another a quarter of one, so the first kind gets most of it.
- `SyncWindow` also gives no more than half of what was written in the last second, and at least 512 KiB. A measured speed alone is no use here, since it is from before the disk turned slow.
- RocksDB writes table files out in steps, and a slow disk is spared the flush that only gives memory back.

## Why it is safe

A refusal comes before the command is queued. A shortened append is one that the leader could have sent. The last step of a file syncs all of it, as before. A table that is flushed later keeps its log for longer.

## Measured

**What the credits gain has not been measured.** Tests show only that each limit holds. There was time for one campaign, `./driftwood chaos --seed 10012`, on four cores of a machine whose load average was over 200. Its default load needs eight.
The seven nodes filled those cores, and only 19% of calls were on time while there was no fault, so it says nothing about slow disks. 9bf91d57 was not run beside it.

| | |
|---|---|
| Kept | SAVED, ONCE, LINEARIZABLE, FRESH, ONE_OUTCOME, RIGHT_RESULT, TRIGGERED, ALIKE and REPLICATED |
| Broken | ANSWER 129 times, up to 88 s; FINISHED 227; EXPLICIT 72; ISOLATED 3; BOUNDED 2, since it did not settle in 150 s; PROGRESS with 96% |

One lead: two nodes were `behind` just after each had logged a sync of over 0.3 s. A disk counts as slow for 8 s after that, and an append that is late for want of CPU then shrinks its credit too.
Run [entry 1402](1402-the-last-campaigns.md)'s seeds on eight quiet cores next, and `--faults two_slow_disks` with and without the credits.

## Cost, and what is left

- A lone file of 6 MiB is synced in about seven steps, and not one. That was not timed.
- A disk that turns slow under a steady 32 MiB a second of files still holds 16 MiB. So does one whose groups have a full entry each on their way.
- Each group has its own credit, so the least that a node is given is 16 KiB, or one command of up to 64 KiB, for each of its groups. Snapshots that it receives are not counted.
- Refused new data waits at its gateway and asks again, so its 503 comes only with its deadline.
- RocksDB keeps the last mebibyte of a file back until its final sync (general knowledge of `bytes_per_sync`).
