# Two slow disks kept accepted invocations pending (partly mended)

> Bug, [invocations](areas/invocations.md).

## How it showed

Two of a shard's three holders wrote 256 and 16 KiB a second, under eight uploads of 300 KB a second. Invocations that a healthy home had accepted, and that
wrote to this shard, were all still pending after 45 to 55 s.

## Cause

Their write may have reached the shard, so only the shard can settle it, and it committed nothing:

1. Every upload was synced at once, and the log's sync queued behind all of them.
2. An answer that waited for a sync then took longer than the election timeout of 0.9 to 1.3 s. The leader stepped down, and elections timed out too.
3. Each new term opened a segment and filled 256 KiB of it, which is a second of the better disk, for each of its twelve groups.

Two more timers showed once those were mended: [506](506-a-slow-commit-was-never-confirmed.md) and [507](507-a-slow-shard-earned-new-time.md).

## Fix

1. `SyncWindow` gives a disk only as many bytes of files as it writes in 150 ms. It narrows only after a late sync. It allows for what a sync of next to nothing takes,
   so it does not collapse on a disk that is far away and not slow. Short files go first, and repairs last.
2. Each node times the sync of its ledger (`SlowDiskDetector`), and says on every reply whether its disk is slow. Only a group that has no majority without such a disk
   gets 5 s: its leader, its candidates and its slow followers do. A follower with a quick disk stays impatient. When it did not, a stalled leader stayed for 10 s.
3. Segments are filled 16 KiB at a time.

An earlier trial gave every group 5 s, and every disk a window. Each of its rows is one run on seven nodes, and adds to the one before.

| Tried | Pending after over 40 s |
|---|---|
| Nothing | 20 of 20 |
| A window as wide as the disk writes in 1 s | 13 of 13, twice |
| A window of 100 ms | 13 of 13 |
| Segments filled 16 KiB at a time | 12 of 14 |
| An election timeout of up to 5 s | 5 of 25 |
| The window at most doubles with each step | 0 of 24 |

## Test

`SlowMajorityTest`, which was expected to fail, passes. It needs root. `SyncWindowTest`, `SlowDiskDetectorTest` and `SlowDisksTest` have the rules. The first reproduction
now leaves 0 of 26 pending.

**A disk that the logs alone saturate.** A mixed load on seven nodes and four busy cores ran three times with the same two disks. Before [507](507-a-slow-shard-earned-new-time.md),
three waited up to 32.8 s. After it, the same schedule's longest wait was 27.1 s. With another schedule, eleven waited up to 37.8 s, and fifteen that had written failed. Their shard had a leader, but
its commits took over 6 s, so an ending that began after 18 s was late. [Entry 571](571-a-saturated-shard-took-new-calls.md) has what was done about that, and what is still open.

## Cost

A log's file grows sixteen times as often, and each time its sync also writes its length. On a disk that is saturated, files are synced in steps, an upload of up to 8 MiB
is dropped and sent again after 5 s of waiting, and a repair waits for up to 30 s of newer uploads. Neither was measured alone. Replies have a new field, `slow_disk`.

A disk that falls from full speed to a crawl still has to write what it was given before. And a majority that needs a disk which syncs nothing at all cannot settle
a write, so an invocation that has written there waits for it, as in any outage.

## What was tried against it

A second reader checked, by reading only, that every way through `SyncWindow` either ends with a sync of the whole file or throws before the file is renamed. Nor was a way found for leads to go round in a circle:
they go only to a disk that has not been slow for 10 s, so one node can lose and regain them no more often than that.

The mixed load was then run with one slow disk beside a dead holder for 32 s, and after that with all six disks at 256 KiB a second. Without the fixes of this entry and of 505 to 509, 45 outcomes were late, by waits of up to 147 s.
With them and 571, eleven were, with up to 44 s, and all of those while every disk was slow. Each side ran once, on four cores, which were busier in the first run.
