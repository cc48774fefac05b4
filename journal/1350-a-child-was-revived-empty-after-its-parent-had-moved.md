# A child was revived empty, because its parent carried on elsewhere

> Bug, [replication](areas/replication.md).

## How it showed

A tester of [entry 1205](1205-a-shard-was-revived-empty-beside-a-former-holder.md) and [entry 1206](1206-a-child-was-revived-empty.md) found two more ways on real nodes. `revive` succeeded in both.

- One of three nodes slept through splits. While it was being replaced, the other two were lost, and it returned with every object. 17 of 200 got 404, in each of two runs.
- Shards moved off a dead node and then split. Their last holder was restored from before that, and the dead node returned. 11 of 120 objects got 404.

## Cause

A lost child's keys were looked for beforehand only on its parent's present hosts, and only if two were left. Here they were in a former holder's copy of the parent.
In the first way that copy was deleted as soon as the parent answered again. In the second it was revived, and let go of the keys.

## Fix

Unless a child has the same hosts left as all its ancestors, those hosts are asked for their copies of the ancestors before any heir is revived. So are former holders, if its voters are from after a move. See `EmptyGroups.searchAbove`.

## Test

Two in `SplitsTest`, one for each way, were seen to fail without the fix. For the second, the tests' map now gives a child its founders' index, as the real one does. In the tester's runs every object was then read.

## Cost

A call for each ancestor of such a child, and a checkpoint. While its last holder does not answer, nothing is revived, where the other groups were before. Start that node, or name it.
In one run on a loaded machine, the first call ran out of time, and a repeat succeeded with every object.

## What was tried against it

Another tester reran both cases once on real nodes, and those of entries 1205 and 1206. Nothing that a survivor had was lost, and no version was used twice.
It also read the change to the tests' map, which matches what `MapMachine` does with a reported split.
