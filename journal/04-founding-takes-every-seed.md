# Founding takes every seed

> Decision, [replication](areas/replication.md). How is a second cluster never founded by mistake? Every seed must agree. Superseded by [1545](1545-a-cluster-is-founded-only-on-request.md).

## The problem

A node is given only its address, a few seeds and the secret. A new machine and a seed that lost its disk then look the
same: both are empty. If the second ever founds a cluster, clients get two stores behind one name.

## Options

These were settled by counter-example, not by measurement.

| Rule | What breaks it |
|---|---|
| The first seed founds if nobody answers | It loses its disk during a partition |
| A majority of the seeds agree | Two of three are reinstalled while the third is down. Empty disks do not remember having voted |
| An operator runs an `init` command once | Nothing, but it is a step more than an address, seeds and a secret, and scripts that run it at each boot bring the first row back |
| Every seed says that it has never had a map | Every seed is emptied at once |

## The choice, and its cost

Every seed, and they must agree on the list of seeds. One seed alone would make that rule the first row, so it is refused
unless the cluster is declared to be of one node. The cost is that founding waits for the slowest seed, once.

That left two ways for a node to be stranded after its seeds are replaced. A member keeps the map on disk, and so needs no
seed. An empty disk has only its stale seeds, so the cluster calls it: the map's leader calls each member by address, and
any node that is called by a stranger with a newer map fetches it. `ReplacementTest` ends with that case.

The founder makes the whole first map, shards and all, before any consensus group exists, and the map's group commits it
afterwards. So every shard elects its leader at the same time as the map does, and a new cluster waits for one election
rather than two in a row.

Identity follows the same caution. Only an id that this very process made may ask to join. An id read from disk that the
map no longer lists is retired, and never readmitted, since the disk may be an old copy.
