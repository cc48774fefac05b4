# A revival passed over a former holder that had more

> Bug, [replication](areas/replication.md). A revival passed over a former holder that had more. Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md).

## How it showed

The author of [entry 1205](1205-a-shard-was-revived-empty-beside-a-former-holder.md) left it open. A holder slept through some writes and a move, and the other two were lost.
The node that the shard had left still had those writes. `revive` took the sleeper's replica, whether that node was running or not.

## Cause

Former holders were asked only if the present ones had nothing at all, and only those that answered at once.

## Fix

They are asked whenever the logs of all holders that are left end before the map's voters. Every storage node must then answer, or be named, and so must those holders.
A former holder's copy also counts as an ancestor of the shards that were split off it later.

## Test

`RevivalTest.aFormerHolderThatHasMoreThanTheLastOneIsWaitedForAndRevived` and `SplitsTest.aFormerHolderThatSleptThroughASplitHasBothHalves` were seen to fail without the fix.
The first failed once with it too, since a failed dial is remembered for 100 ms, and the former holder had only just started. A revival now waits that long first. No test forces that.
`aLastCopyThatSleptThroughAMoveIsRevived` took a moment in which the former holder's replica was closed for its deletion, and that replica was then revived. It now waits for the deletion itself.

## Cost

After such a move, `revive` does nothing while any storage node is down and not named. Nor does it while the last holder of a group that has ever moved is silent, where it used to revive the other groups and then fail.
A former holder that the map has dropped cannot be known of. Nor is one asked for the few entries that may have reached it after the one that removed it.

## What was tried against it

Another tester drained a holder on real nodes while a second slept, and killed all three others halfway. The map and four shards were revived from the former holder, and all 200 objects had their latest write.
Three random rounds of losses and revivals, under load, found nothing. The wait for a silent former holder was not reached on real nodes.
It also read the changed test, which asserts the same as before, and now begins from the state that it describes.
