# Two slow disks keep accepted invocations pending (open)

## How it showed

Two of a shard's three holders wrote 256 and 16 KiB a second, under eight uploads of 300 KB a second. Invocations that a healthy home had accepted, and that
wrote to this shard, were all still pending after 45 to 55 s.

## Cause

Their write may have reached the shard, so only the shard can settle it, and it commits nothing. We found three reasons:

1. Every upload is synced at once, and the log's sync queues behind all of them.
2. An answer that waits for a sync then takes longer than the election timeout of 0.9 to 1.3 s. The leader steps down, and elections time out too.
3. Each new term opens a segment and fills 256 KiB of it, which is a second of the better disk, for each of its twelve groups.

## Fix

**None has landed.** Each row is one run on seven nodes, and adds to the one before.

| Tried | Pending after over 40 s |
|---|---|
| Nothing | 20 of 20 |
| A window for files' syncs, as wide as the disk writes in 1 s, with larger files synced in steps | 13 of 13, twice |
| A window of 100 ms | 13 of 13 |
| Segments filled 16 KiB at a time | 12 of 14 |
| An election timeout of up to 5 s | 5 of 25 |
| The window at most doubles with each step | 0 of 24 |

So it can be fixed, but not with the last row as it is. That slows every failover, and by reading, a window of 100 ms would collapse on a healthy disk whose syncs take longer than
that. Both must apply only while a disk is slow, and the shard's healthy holder has to learn of that too. There was no time to build and test this.

## Test

`SlowMajorityTest`, which is expected to fail. It needs root.

## Cost

None.
