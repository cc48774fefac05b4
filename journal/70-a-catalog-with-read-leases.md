# A catalog with read leases

> Decision, [store](areas/store.md). How do names and keys outlive any one group, and still get revoked? Every node has them all, under a lease from the map or from a third of the shards.

## The problem

A function's name, a key and a bucket were each one system object, and so lived in one shard. A node trusted a look-up for 1
to 3 s. When that shard lost its majority, every call of the function and every request with the key was refused on every
node. Two dead nodes of six take a fifth of the shards, and so took a fifth of all names. A function's code had the same
fault, on any node that had not loaded it yet.

The guarantee had to stay: once a deployment or a revocation has returned, no node starts the older version or accepts the key,
not even one that is paused or cut off. And the loss of the map's majority must not stop calls either.

## What cannot be had

A node cannot tell a dead peer from one that it is cut off from. So if some set of groups is enough to go on accepting a key, then
a revocation cannot return without reaching one of them. Every read quorum must meet every write quorum, and the only choice is
where to draw the line. We wanted "any one healthy shard is enough to read". That makes every change need every shard, and with
2% of 600 nodes down about three of 2,400 shards lack a majority at any moment.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Trust an old answer while its shard is silent | A node that is cut off from that shard alone accepts a revoked key for ever |
| Keep everything in the map's group | The map's outage then stops every call, which is worse than before |
| Tell every node, and wait for all | Twelve of 600 are always down |
| Leases granted by a committee of nodes | Its thresholds are exact, in nodes. But it needs its own reconfiguration, its own file, and its own defence against a disk that was rolled back |
| **The map's group orders changes, shards mirror them, and a lease comes from either** | Kept. Consensus already moves, splits and repairs shards and detects old disks, so the catalog has no rule for any of that |

The first sketch of the mirrors shipped a log of changes. A mirror that was behind the trimmed log then needed a snapshot in
several pieces, and in between it held a state that had never existed. So names are hashed into 64 segments that are always sent whole,
and the higher revision wins. There is no log, no tombstone and no partial state. `Catalog` has the safety argument.

## Where the line is

We laid out ten founding maps of each size, and counted how many of the 24 mirrors keep a majority.

| Storage nodes, racks | After any two nodes die | After the map's majority dies |
|---|---|---|
| 4, 4 | 10 to 14 | 10 to 14 |
| 5, 3 | 10 to 24 | 10 to 21 |
| 5, 5 | 11 to 20 | **4 to 13** |
| 6, 3 | 14 to 24; under 17 for 19% of pairs | 14 to 22 |
| 6, 6 | 15 to 22; under 17 for 4% of pairs | 12 |
| 9, 3 | 15 to 24; under 17 for 1 pair of 360 | 19 to 23 |
| 10, 6 | 19 to 24 | 15 to 24 |
| 30, 6 | 21 to 24 | 22 to 24 |

A read needs 8 and a change 17. Needing 10 and 15 would have let nearly every pair of six nodes die without holding up a
deployment. But a refused call breaks a promise and a refused deployment does not, and four nodes in three racks went down to 8.
Five nodes in five racks are the case that is missed: with three of them dead, 60% of layouts refuse calls on the few shards that are left.

## Code

Code is too large for the catalog. A version's bytes never change, so any replica that has them can serve them, and system objects
are now located without a majority. Each piece of code is also saved on a second shard with other holders, for when all three are gone.

## What was measured

Nine storage and two compute nodes ran on one busy host. Four clients invoked 12 functions on healthy shards through every
running node, and read each result back with one of 12 keys. A compute node was killed and restarted about every 100 s.

| For 15.5 minutes | Calls | Reads with a key | First call after a restart | Changes |
|---|---|---|---|---|
| Three of the map's five nodes dead, with a quarter of the shards | 18,686 of 18,686 | All right | 0.25 to 0.38 s | All 32 refused with 503 |
| All three holders of a shard dead, with a quarter of the shards | 18,858 of 18,858 | All right | 0.26 to 0.44 s | 20 deployments and 20 revocations; no stale version, and no revoked key let in |

`CatalogOutageTest` is the short form. On the commit before, it fails at the first key that lives in a dead shard.

## What it costs

A busy node asks the map's group once a second, and an idle one every 5 s. That replaces a look-up for each name in use. Without
the map it asks 8 mirrors as well. A change is 24 queries and 24 small commits. A redeployment takes 2.2 s where it took 1.1, deleting
a bucket 2.2 s where it took 1, and a revocation 2.2 s where it took 3.3. Nothing can be created while the map's group has no
majority. None of this has been run on 600 nodes.
