# `revive` took a damaged shard for one that had yet to begin

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of [closed replicas](2240-an-error-of-io-discarded-the-last-replicas.md) spoilt a lone node's manifest. The shard was down, and `revive` said that no group needed it.

## Cause

A damaged replica offered no copy and no floor, which is just how a founder looks before its first election. The survey also opened its state for writing, which deletes the files that a shortened manifest no longer names.

## Fix

Such a replica reports the lowest floor, so the plan names its shard as having no copy. The highest floor would have had `revive` take over shards that were about to be mended. Surveys now open states only for reading. There is no cost.

## Test

`LoneReplicaTest.aStateWhoseManifestHasLostItsEndKeepsItsFiles`.
