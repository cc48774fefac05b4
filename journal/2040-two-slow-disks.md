# Two slow disks hold up only their own shards

> Decision, [replication](areas/replication.md).

## The problem

`chaos --seed 10201` broke ANSWER three times and ISOLATED once, while two disks moved 256 KiB a second.

- The three late invocations had their homes in the two shards that needed one of those disks. One shard's lead was handed over 0.7 s after the disks turned slow, and its election took 24 s. The other was being moved, and took 17 s to change its voters. One of the disks was also sent a snapshot meanwhile.
- The late bystanders needed no slow shard. They queued at keys whose turns were held by calls that did, and once more than four were late, their whole function was shed.

## The rules

**A slow disk catches up one append at a time** (`CatchUpQueue`). Each of its dozen groups had kept an append waiting at it, so every sync that mattered waited for all of those. An append is a catch-up if its entries are committed, and the leader has a majority without
that follower. So of two slow followers only one is in the way of its group's commits. A snapshot goes to a slow disk in pages of 32 KiB, each synced, where it synced 2 MiB at once.

**Nobody holds a quick shard's key while waiting for a slow shard** (`SlowShardGuard`). Such a call is refused, or is run again later if it was accepted. Giving up only the turn would not do, since its staged rows block the key until the slow home has decided or aborted.

## Each step

`chaos --seed 17100 --faults two_slow_disks --minutes 3` ran once for each row, with seven nodes on eight saturated cores. The victims differ between runs, and the second run had three faults and not four. Each row includes those above it.

| | Bystanders on time, during faults | Between them | Accepted calls that succeeded | Slowest outcome | Broken |
|---|---|---|---|---|---|
| Before, beside a build | 90.8% | 91.1% | 91.1% | 26.6 s | ISOLATED 4 times, PROGRESS |
| Catch-ups take turns, in groups with a quick majority. Short pages | 83.7% | 85.9% | 95.3% | 29.1 s | ISOLATED 4 times, PROGRESS |
| So does the second slow follower. Mixed commits are refused | 91.4% | 86.1% | 95.8% | 25.7 s | ISOLATED 4 times |
| They are refused at their first turn, and nobody queues at a slow key | 97.8% | 99.2% | 96.4% | 24.1 s | ISOLATED twice |

The calls that were still late came in three bursts at the shared logs. I did not find out whether a slow disk began those or the full cores did.

## Wrong guesses

- I expected the first step to bring syncs under half a second. They stayed at about 1.3 s. A trace of the block device showed five groups that all needed the disk, each admitting a second's worth, and files in steps of 256 KiB. With the second step the median was about 0.9 s.
- A trace of ext4 seemed to show 64 KiB written for each witness's record. It counts whole folios, and the device saw 4 KiB.
- Refusing at the commit was too late. A function that fails holds its turn until home has recorded that, and has no commit.

## Cost

While two of a shard's disks are slow, an id whose home is there cannot update a key elsewhere. If it was accepted first, it fails as `timed_out` unless the disks recover. Calls that only replace their outputs are not affected.

## The slowest disk

All three disks of three nodes had each sync delayed, beginning one second into 20 s of ten async calls of `sample` a second, with unrouted ids. Each row is one run, on a busy host. No node failed. With an election, [plain writes](1556-liveness-does-not-wait-for-disks.md) have the same limit, and invocations were not measured.

| A sync takes | Of 200, succeeded | Failed | 503 or 504 | Slowest outcome, from the reply that accepted it |
|---|---|---|---|---|
| 1 s | 120 | 1 | 79 | 20.4 s |
| 1.5 s | 68 | 0 | 132 | 27.5 s |
| 2 s | 12 | 0 | 188 | 48.5 s |

So the 30 s hold up to **1.5 s a sync.** Calls that got 504 may have been accepted, and were not followed.

## Whole campaigns still fail

Both ran once with these rules, on eight saturated cores that other work shared. Both kept ANSWER, and lost nothing. Seed 10201 ran out of time before its slow disks, so it does not show that its failure is mended.

| Seed | Broken |
|---|---|
| 10201 | PROGRESS, with 97.95%. BOUNDED, for an error that Netty logs when a connection is accepted while the transport closes |
| 10012 | PROGRESS, with 99.54%. ISOLATED twice, with 56% during a cut leader and between faults |
