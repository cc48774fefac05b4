# What grew with the members

> Decision, [replication](areas/replication.md).

CPU time of one call on maps of 200 and 2,000 nodes with four shards each, in ms, the least of two seconds of calls:

| | Before | After |
|---|---|---|
| A status | 7.1, 399 | 0.75, 11 |
| A leader's look for shards to split | 0.015, 0.154 | 0.001 at either size |
| Finding the neighbours for gossip | 0.002, 0.017 | 0.001 at either size |
| Planning after a change, at the map's leader | 0.6, 7 | unchanged |
| Adopting a new map, on every node | 0.4, 5 to 10 | unchanged |

The last two happen only when the map changes, which a crash does not cause.

## Leases

Every busy node asked the map's leader each second, and every idle one each five. Asking any replica of that group would not help, since each read needs the leader's barrier.
Now a node asks its parent in a tree of 32 children for the rest of that node's lease, and gets it if their copies are equal. Parents pass on no contents, so the rules for revivals and restores did not change.
In a simulation in which each node wants its lease once a second, the primary answers 35 queries a second for 200 nodes, and 52 for 2,000. On 36 real nodes, a policy was in force on the six last, and gone from them, as soon as each of eight changes had returned.

After a change each node still asks the primary once, and so does a look-up of a name that does not exist. A program's `mkdir` listed all buckets from the latest catalog, and now looks up one.

## Idle nodes

A node without replicas used 1.55% of a core, 188 MiB and 114 descriptors with 12 shards, and 1.35%, 195 MiB and 114 with 120. A trivial call cost 13.3 and 12.9 ms.
The median of six storage nodes used 2.5%, 341 MiB and 301. **The comparison with 60 failed:** neither 60 nor 40 storage nodes became ready within three minutes on four cores, and 60 did not on a tmpfs either.

## A socket for every pair

Unused connections are closed after about a minute already. Under load a node keeps up to eight for each peer, and that was left. A cap would turn a socket into a handshake on a call's path,
and relays would add a hop to every call. Neither was built or measured.
