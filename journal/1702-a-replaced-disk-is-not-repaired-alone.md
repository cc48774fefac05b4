# A replaced disk is not repaired alone

> Decision, [replication](areas/replication.md).

## The problem

An empty disk under a lost node's name was given all of that node's shards. On six nodes it fetched 2 GiB in 38 s, where five nodes without a replacement took 20 s. At 600 nodes the estimate was ten times as long.
Shards have two copies for all of that time.

## Options

| Option | Verdict |
|---|---|
| No heirs at all | A member that has only retired still has its files, and they would all be copied twice |
| Only a member with files inherits | Needed, but the emptiest node still won every choice, four shards at a time |
| Also, a lost copy goes to the node that is receiving least | Chosen. And a node that is restoring a copy is given nothing for balance meanwhile |

A member says in its profile whether its folder has a retired one. Racks still come first, so with three racks only the lost node's own can share the work.

## Numbers

Among 600 simulated nodes, the lost node's shards go to as many different receivers, where one took them all.

**On real nodes no gain was shown.** `bench age --only repair` ran twelve nodes on four busy cores and one disk, once at each size. The aim was a ratio of 1.2.

| All photos | Without a replacement | With one, over that |
|---|---|---|
| 2 GiB | 4.9 s | 1.87 |
| 8 GiB | 8.0 s | 2.02 |

The cause was not traced, and the old planner was not run on this setup. Receivers that share one disk gain nothing by being many, and the filling of the new disk competes with the rest of the repair.
The run without a replacement also comes second, when the code is warm and the nodes that filled the new disk may still have its files. Each case needs a cluster of its own.

## Cost

The new disk is filled afterwards, so nearly twice the bytes move. The second half moves while every shard has three copies.
