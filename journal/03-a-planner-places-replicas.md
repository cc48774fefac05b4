# A planner places replicas, and the map lists them

> Decision, [replication](areas/replication.md). Hashing, or a planner, to place replicas? A planner. Hashing left the fullest node with twice the mean.

## The problem

A consensus group costs memory, threads and heartbeats, so a node can afford only 10 to 20 replicas. With so few, chance
does not average out, and the fullest node decides when the cluster is full and the busiest when it is slow.

## Options

**Rendezvous hashing**, as in Ceph's CRUSH: each shard goes to the nodes that draw its best lots, one to a rack. It needs no
planner, and the map needs only the members. It is in the commit "cluster: try rendezvous hashing in place of the planner".

**A planner** that starts from where replicas are, moves what must move, and stores the result in the map.

Both ran in simulation on 600 nodes in 15 racks. The planner's figures come from `BalancingTest`, which drives the real map
machine and planner.

| | Hashing, 12 replicas a node | Hashing, 99 a node | Planner, 12 a node |
|---|---|---|---|
| Replicas on a node | 2 to 25 | 65 to 130 | within 1 of each other |
| Leaders on a node | 0 to 10 | 14 to 51 | within 1 of each other |
| Copies after a loss, over what the node held | 14 / 14 | 115 / 115 | 12 / 12 |
| Copies after a disk is replaced | 23 / 14 | 217 / 115 | 12 / 12 |
| Copies after a rack is lost | | | 480 / 480 |

Hashing leaves the fullest node with twice the mean, and even eight times the groups leave it 31% over. Hashing the name
rather than the disk would mend the row on disks, but not the skew.

## The choice, and its cost

The planner. The map now lists every replica: 115 kB for 600 nodes and 397 kB for 2,000. Sending that to every node for
each of the 6 to 10 epochs of one loss or join would be about 0.5 GB at 600 nodes, so nodes send each other differences.
A loss then costs each node 2.2 kB and a join 2.5 kB, and 2.3 and 3.4 kB among 2,000. Each node still rewrites the whole
map on its disk at each epoch.

The map also has to learn what each group really did, which hashing would have needed too while a move is under way.

Two rules keep moves at the minimum. When the best receiver is throttled the planner waits for it, rather than use the
second best and move the replica again later. And it evens nothing out while a repair is waiting. Growing from 6 nodes to 60
in one go copied 648 replicas, which is the least possible.

Load is counted in shards, not bytes, which holds while shards are equal ranges of a good hash and objects are small
beside them. [Splitting](47-a-shard-freezes-to-split.md) keeps them equal by doubling them all together.
