# The map cannot excuse a witness

> Decision, [replication](areas/replication.md). May a node do without witnesses that were declared lost? No. They came back and cleared an old disk, and a test lost a write.

## The problem

A disk had to tell half of its witnesses, but did without those that the map had declared lost. A review read that such
witnesses could return and clear an old copy. `OldDisksTest` showed it with four nodes: two are declared lost, the others
save a write, one of those is restored from a copy, and the two return. The write was gone.

## The options

These were settled by argument, and only the last was built.

| Option | Why not |
|---|---|
| The map remembers who was once lost, and their answers do not count | They and the copy all have the map from before |
| A witness that has been away for `cluster.lost_after` does not count | After a long power cut that is all of them |
| A restart also needs the map's majority | A cluster starts without it today. And the copy may be one of its voters |
| **Half of the witnesses must be told, whatever the map says** | Chosen |

The copy and the witnesses that return are all from one moment, so nothing on their disks tells them from the survivors of a
power cut. Either those may not start, or the node may not go on without them. The second is far rarer.

## The cost

A node that loses more than half of its witnesses for good, within seconds or while it is down, waits for an operator. It
used to go on once they were declared lost. In a small cluster it never did, since the map's voters were waiting too.

Draining several nodes and then switching them off together would have been such a loss. So a node that is drained now
leaves every panel at once. For the same reason a panel with two storage nodes has at most two compute nodes. The price is that
three storage nodes start after a power cut without any one node, and no longer without two.
