# A restored parent split away its child's keys

> Bug, [replication](areas/replication.md).

## The problem

A shard that has never split does not know its range, and took the range in the command that split it. The comment said that all maps agree on that range. They do not after a restore:
a node that outlived it brings a later map, in which the parent has only its lower half ([688](688-a-later-map-founded-shards-empty.md)). A split by hand then divided that half, and both quarters dropped every other row.
`revive` found no copy of the child. Only the automatic splitter had a guard.

## Options

| Option | Verdict |
|---|---|
| The same guard in the HTTP endpoint | It is a second case, and the node that is asked may have no replica to look at |
| Write each founding shard's range into its log | It needs a migration, and changes what `ApplyContext.range` tells the machines |
| Split the founding range again, whatever the map says | The child's number may be in use on the node that outlived the restore, as [1546](1546-one-procedure-for-a-revival.md) found |
| The leader proposes a first split only for the range that the shard was founded with | Chosen. Every map does agree on that one, since maps mark children |

The leader's state may lag, but a shard never goes back from having a range to having none, so a stale look only refuses too much. Applying the command is unchanged.
The splitter's own guard is gone. It now passes over any shard that refuses, which also mends a shard that had split once before the backup, and held up its leader's other splits for good.

## Test

`LaterMapTest.aParentKeepsTheKeysOfAChildThatOnlyTheMapHasWhenItIsAskedToSplit` fails without the change, with one node and with three.
