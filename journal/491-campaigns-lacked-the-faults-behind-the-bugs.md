# Campaigns lacked the faults and requests behind the bugs

## How it showed

Forked replicas, forgotten configurations, writes to deleted buckets, uploads that ended twice and locks that did not hold were all found by other means.

## Cause

Faults were aimed at no state but a split, every node always came back, and no client raced another except on one key. Only what clients read was compared.

## Fix

There are eight new [faults](../docs/promises.md#the-faults), and the traffic `races`. A seed under 10,000 leaves both out by default, so the journal's seeds deal the same faults to the same victims.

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

`RaceChecksTest` shows each new check a history that breaks it. `RaceCampaignTest` runs three of the faults under the races.

## Cost

One more short campaign in the suite. No campaign yet has TLS, renditions, forms, policies, a deleted function, `revive` or `trust`.
