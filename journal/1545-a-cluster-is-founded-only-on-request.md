# A cluster is founded only on request

> Decision, [replication](areas/replication.md).

## The problem

Three nodes with default settings were started once without their data folders, as when a volume is not mounted. They founded a new cluster, were healthy, answered 404 for a saved object,
and confirmed a put. With the folders back, that put was gone. [Entry 369](369-empty-seeds-found-a-second-cluster.md) had added a file outside the data folder, but a cluster whose nodes are all seeds kept none.

## Options

| Option | Verdict |
|---|---|
| Keep that file in every cluster | A container loses it together with its volume. It is one more guess |
| Tell operators to set `cluster.founding_nodes=0` afterwards | That was the advice, and the default stayed unsafe |
| A command that formats each disk with a cluster's id | Safe, but every later node and every replaced disk would need it too |
| **One command for the whole cluster** | Chosen. A node without a map only joins |

## How `init` is made safe

The node that gets the request passes it to the first seed, so requests at different nodes meet at one lock, and no election is needed. That seed asks all the seeds, and every node that has dialled it.
The founding is one write of the first map. The map's cache used to go on when it could not save a map, which is right for later maps but would have let a founder forget its cluster. So the first map is saved before it is shown.

The founders are whoever answers at that moment. That replaced two timers, one for gathering nodes and one for forgetting them.

`cluster.founding_nodes` was to be deleted. It stays, as the fewest storage nodes that `init` accepts: every installed cluster was told to set it, and a large cluster that is founded with all its nodes need not split and move its shards.

A lab's folder holds a file `unfounded` from its making until its first `init` has been answered. Sending `init` only in the process that made the folder would leave a folder useless if that process was interrupted.

## Cost

One more command when installing. An `init` while every seed is empty, and no member has called the first of them, still founds a second cluster, so the documents say never to automate it.
