# Suspicion rides on calls, and loss comes from a roll call

> Decision, [replication](areas/replication.md). Who decides that a node is down? Each caller for routing, and the map's leader for repair.

## The problem

Routing must avoid a dead node within a second or two. Repair must not start for minutes, since it moves terabytes. And an
idle node's cost must not grow with the cluster.

## Options

Only the last was built. The others were ruled out by arithmetic.

| | Messages a second at 600 nodes, at rest | Why not |
|---|---|---|
| Everyone pings everyone | 599 for each node | It grows, and keeps a full mesh of connections |
| Everyone reports to the map's leader | 600 at the leader | It grows, and routing would depend on something central |
| SWIM gossip | About 2 for each node | A second membership beside the map, and still slower than the caller's own socket |
| Suspect from a node's own calls; the map's leader calls 16 members a second in turn | 16 at the leader, and none for suspicion | |

## The choice, and its cost

The two questions have different askers, so they got different answers. A node only cares about peers that it calls, and its
own connection knows first: at once after a kill, and after 1.5 s of silence otherwise. Only the map's leader can act on a
loss, so only it keeps time, and it can discount its own pauses and cuts.

The costs: a node's first call to a paused peer that it has not spoken to lately waits out a timeout. And the leader first
notices a death up to 38 s late among 600 nodes, or 125 s among 2,000, on top of `cluster.lost_after`.

On real processes, 100 s after the start, an idle node used 13.8 to 15.5% of a core among 6 nodes and 12.8 to 16.0% among
24, with 180 and 183 threads and 28 and 38 sockets. So the cost is flat, as meant. Its level was three times the goal, on a
busy machine and before heartbeats were tuned; `./driftwood bench store` gives today's.
