# Campaigns lacked the faults and requests behind the bugs

> Bug, [testing](areas/testing.md).

## How it showed

Forked replicas, forgotten configurations, writes to deleted buckets, uploads that ended twice and locks that did not hold were all found by other means.

## Cause

Faults were aimed at no state but a split, every node always came back, and no client raced another except on one key. Only what clients read was compared.

## Fix

There are eight new [faults](../docs/promises.md), and the traffic `races`. A seed under 10,000 leaves both out by default, so the journal's seeds deal the same faults to the same victims.

After the audit the nodes are killed. Each voter's state is brought up to a common entry from its own log, and ALIKE compares their rows, their entries, and the voters in their logs with the map's.
That sees a state that had diverged when it was last saved, and not one that diverged only in memory since.

Tests that had been eased:

| Test | Now |
|---|---|
| `TriggerSimulationTest`, `SqliteTest` | 500 seeds and 20 rounds again |
| `AdmissionSimulationTest` | Its first bounds hold beside the later ones. Holders stay distinct, as a shard's are |
| `OverloadTest` | A node that logs an error, as it does for any 500, fails it |
| `BigHeapTest`, `ForkOnAClusterTest` and others with `reuse` off | Left so, since their identical calls would otherwise share the work that they test. Campaigns run forks and large heaps with it on |

## Test

`RaceChecksTest` shows each new check a history that breaks it. `RaceCampaignTest` runs three of the faults under the races. ALIKE has not yet been seen to fail on real folders.

The eight faults were run twice with seed 10002 at 25 clients a second, on seven nodes that shared four cores of a busy host. Neither run lost data or gave a wrong answer, and both broke promises of time:

| Run | ANSWER | FINISHED | Succeeded with a majority |
|---|---|---|---|
| Before slow disks were mended | 19, all under two slow disks, to 39 s | 21 | 99.77% |
| After | Kept, with 29.9 s at most | 27 | 98.89% |

Those that we looked at followed a restart of the whole cluster, when its cold nodes accepted calls that wrote and then ran out of time. Many had waited for a lock, where each try lists every shard twice. That is open.

## Cost

One more short campaign in the suite. No campaign yet has TLS, renditions, forms, policies, a deleted function, `revive` or `trust`.
