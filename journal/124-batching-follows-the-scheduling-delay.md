# Batching follows the scheduling delay

> Decision, [replication](areas/replication.md). Does waiting for more commands still pay, and when should a node do it? Only for small calls, where it saves a fifth of the CPU. When messages wait for a thread.

## The problem

[Entry 43](43-what-a-commit-costs.md) gave busy leaders two ways to save CPU: a *gap* of up to 75 ms between the entries of a group with several
writers, and a *spare* follower that gets its entries in batches. A class named `Thrift` turned both on when the process used over 70% of its cores.
That was a fourth measure of "busy", with seven constants. And both mechanisms date from when a call made three entries, so they might no longer pay.

## What each is worth

We switched them on a running lab, in turn and then in reverse order, with the switches of "cluster, lab: switches that turn off the gap between
entries and the lagging follower, to measure both". Each lab had a virtual machine of 8 cores to itself. A *small call* is `sample` with a routed
output. Each cell is the median of four runs of 6 to 8 s at saturation: calls a second, and ms of CPU outside functions for each.

| | The reference mix, 3 nodes of 2 cores | The same, 6 nodes of 1 | Small calls, 3 nodes of 2 | The same, 6 nodes of 1 |
|---|---|---|---|---|
| Both, under `Thrift` | 107, 10.3 | 93, 18.6 | 3,050, 1.34 | 949, 5.67 |
| No gap | 113, 9.3 | 90, 19.3 | 3,011, 1.60 | 859, 6.32 |
| Neither | 118, 9.5 | 93, 19.1 | 3,067, 1.65 | 736, 7.46 |

The third lab was limited by its load generator, so only its CPU counts. The first was still warming up, which fell mostly on its first row.

**Our guess, that they could go, was wrong.** In the media mix neither shows, since a group seldom has two writers at once. But without them a small call
costs 23% and 32% more, and the second lab does 22% fewer. A later round agreed: 650 against 932 a second on six nodes, and 2,237 against 2,964 on three.

## What turns them on

Admission already has a signal for a node's own work: how long a message waits for a thread. We tried a gap that is a multiple of it. These are ms of CPU
outside a small call at saturation, again medians of four. Compare within a round only.

| Round | Rule | 3 nodes of 2 cores, on two machines | 6 nodes of 1 |
|---|---|---|---|
| 1 | `Thrift` | 1.43, 1.54 | 5.79 |
| 1 | 4 times the delay | 1.66, 1.77 | 6.65 |
| 1 | 16 times | 1.54, 1.62 | 6.05 |
| 2 | `Thrift` | 1.76, 1.66 | 6.50 |
| 2 | 16 times, and the spare lags at every load | 1.70, 1.73 | 6.04 |
| 2 | **64 times, and nothing under 0.25 ms** | **1.58, 1.55** | **5.98** |

At about half and a sixth of those rates, the last rule and `Thrift` could not be told apart in CPU or in median wait. Its p99 at 400 calls a second on six
nodes was worse, at 79 to 214 ms against 53 to 89. At 1,500 on three nodes it was 34 to 112 ms against 28 to 200. The later switches are in "cluster: a steeper
gap among the switches".

## The choice

`BatchingPolicy` is that last rule. It has three constants and no state, and nothing measures the process's CPU for it. `Cadence` and `Proposer` are unchanged.

A spare that lags at every load saved a fifth of the platform's CPU at 200 small calls a second on six nodes. We left it out, because those cores
were idle anyway, and every write would then be on only two disks for 0.4 s.
