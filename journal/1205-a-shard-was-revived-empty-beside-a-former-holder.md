# A shard was revived empty, and a former holder then deleted its last copy

> Bug, [replication](areas/replication.md).

## How it showed

The tester of [entry 1204](1204-a-survivor-that-had-missed-a-move-was-not-revived.md) saw it in the same run. Four shards had moved to the restored node after its backup. They were revived from its empty replicas, and 18 keys got 404.
The drained node still had them, and deleted them a second later.

## Cause

Only the hosts that the map names were asked what they had.

## Fix

If those have nothing of a group that has moved, every storage node that runs is asked, and the newest copy is revived: see `EmptyGroups`.

## Test

`RevivalTest.aGroupWhoseLastHolderHasNothingIsRevivedFromAFormerOne` was seen to fail without the fix. In the tester's run all 60 keys were then read.

## Cost

One more call for each such group, and up to 8 s if its last holder is silent. A former holder that is down is passed over. So is one that has more than a holder whose replica is not empty. [Entry 1370](1370-a-revival-passed-over-a-former-holder.md) mends both.

## What was tried against it

A tester ran the case again, and all 60 keys were read. With splits after the move, the children were still revived empty: see [entry 1350](1350-a-child-was-revived-empty-after-its-parent-had-moved.md).
