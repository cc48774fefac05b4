# A revival from retired copies passed over newer ones

> Bug, [replication](areas/replication.md).

## How it showed

By reading [entry 702](702-a-shard-whose-holders-had-all-retired-was-lost.md), and then in tests with real replicas.

1. A holder was restored, and its successor had been sent the shard but had no vote yet. Then the other two were restored. `revive` took a backup, whose state would replace the successor's, with the saved writes that only that had.
2. A running node failed to say what it had. It counted as gone, and an older copy was taken. Opening every copy on a slow disk in under 8 s would do that, while the map's group is down and so knows of no successor.
3. The only node with a child's copy was down, and had not been given up. The child was born again from a parent's copy from before the split.
4. A storage node was down that nobody had given up. A copy was taken, although a restored map may not know that the shard has moved there.

## Cause

Only retired folders counted as copies. A failed answer was taken for silence. A group with no copy in sight was declared to have none before the silent nodes were considered, and those were only the ones that the map tied to the group.

## Fix

A sound replica without a vote competes with the retired copies. A roll call finds the running nodes, and each must then answer. Any silent storage node that is neither named nor lost is waited for, and meanwhile
only the map's group may be taken, since a parent would let go of its child's keys.

## Test

In `RetiredCopiesTest`: `aNewcomerThatHasMoreThanTheRetiredCopiesKeepsIt`, `aRunningNodeThatFailsToSayWhatItHasIsNotTakenToHaveNothing`, `aChildIsNotBornAgainFromAnOldParentWhileItsOwnHolderMayReturn` and
`noCopyIsTakenWhileANodeIsSilentThatNobodyHasGivenUp`. Each was seen to fail without the fix.

With the fix, five real nodes were restored from staggered backups. All waited until the last was trusted, and the other four then retired. After two calls of `revive` all 40 objects from before the backups were read.

## Cost

One more call to each storage node. Such a revival now waits for a node that is down until it is lost or named, and for one that waits for its witnesses until it is trusted or stopped.
A newcomer may lack object files, which then have to come from the retired holders' disks. They do, since a node that has left a shard [offers its files](380-a-returning-voter-did-not-wait-to-be-asked.md).
Five real nodes all retired, and two lost every object file. Three of 40 objects then had their only files on a node that was no longer a holder. With `store.keep_replaced` at 30 s, they could be read 24 s after the revival, and the others sooner.

While the map's group is down, a named node that is silent is taken for gone, as the operator has said. Its copy is passed over, even if it has just revived that group and told nobody. So keep the named nodes running.
That is what naming it means, and no bug: it cannot be told from a machine that has been destroyed, and waiting for one of those would rule out the revival.

A later reader revived a cluster from retired copies four times on real nodes, and each kept its newest values. Twice a restored node still [waited for its witnesses](158-what-cannot-be-told-apart.md) after that,
though they had been named as gone, probably because only the nodes that revive a group are told. Its log advised `trust`. [Entry 630](630-a-node-waited-for-witnesses-that-were-given-up.md) mends that.
