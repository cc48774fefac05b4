# A disk's witnesses are the voters of two shards

> Decision, [replication](areas/replication.md). How did one rack's loss stop the other racks? Witnesses had gathered in it. They became the voters of two shards, until 92.

## The problem

A node acknowledged nothing unless three of its five [witnesses](23-witnesses-and-vigils.md) answered. It first chose them across racks, but it
replaced a silent one with any node that answered, and never went back. So every restart let a few more gather in one rack, and a node
that lost three at once could not choose others.

On nine storage nodes in three racks we restarted one node, and then killed each rack in turn. Every shard kept its majority throughout.

| Writes that failed, of 60 | r2 down | r0 down | r1 down | r2 down again |
|---|---|---|---|---|
| Before | 15 | 60 | 60 | 15 |
| After | 0 | 0 | 0 | 0 |

## What cannot be had

A running node must tell some set of witnesses, and a starting node must ask some set, and every set of the first kind must meet every set of
the second. So whatever lets a running node do with fewer makes a starting node need more. No protocol escapes that: the two histories of
[entry 45](45-which-waits-can-be-removed.md) can be built from any two sets that do not meet. The design can only choose where the slack goes.

## The options

The first three were settled by that argument and by counting, and were not built.

| Option | A running node | A starting node | Calls for each round |
|---|---|---|---|
| Rebalance five witnesses across racks | Survives a rack, but not between one rack's return and the rebalancing. Three witnesses in three racks may share no shard, so the promise does not hold | As before | 5 |
| The map's group authorises new witnesses | Survives anything that the map does. But the map's voters need witnesses too, and then have nobody to ask | Must ask the map's majority, which [it does without today](55-lost-witnesses-may-return.md) | 5 |
| Each replica's peers are its witnesses | A replica runs whenever its shard has a majority, which is the best possible | Needs both peers. After a power cut, one node that stays down takes all of its shards with it, in a cluster of any size | Up to 24, each with a sync |
| **The voters of two shards** | Survives any fault that leaves every shard a majority, and any three nodes | Does without any two, or a rack | 6 once a second, and 3 between |

The third has a variant in which the whole node needs one peer of every shard. That starts well, but one dead shard would then silence its
last holder, and with it that holder's other shards.

## The choice

A fault that leaves every shard a majority takes at most one voter from each of two shards. That is two witnesses, and four or more can do
without two. The promise is thus a property of each set that is ever chosen, and not of how quickly sets are repaired. The rules about racks,
about compute nodes and about when to move back are gone: the planner already keeps a shard's voters in different racks.

**Our first version had five witnesses,** three from one shard and two from another. It kept the promise, but the loss of one whole shard would have silenced
every node that had chosen that shard, and so would three of the map's five voters in a small cluster. Six witnesses need the same three to be
told, and do without any three. A sixth call would have added to the traffic, so the rounds that follow an acknowledgement now go to three.
The other three are marked as on standby, and may not clear the disk alone, since they can have missed a round.

Rounds also overlap now, so one that hangs does not hold up the next. We thought that this let a lease outlast syncs of a second each, and
the simulator showed that it does not: at worst a 4 s lease must still cover two of a node's own syncs and two of a witness's.

| Nine storage and three compute nodes, one run of each on a busy host | Before | After |
|---|---|---|
| Calls to witnesses each second, at rest | 62 | 55 |
| More for each invocation, at three a second | 28.2 | 17.6 |
| Other calls for each invocation | 27 | 27 |
| CPU at rest, ms a second: a storage node; a compute node | 21; 8.6 | 26; 8.3 |

Each call is two messages. The second run's host was three times as loaded, so the last row shows only that nothing large changed.

## The window for an old disk

It is the same. The lease is still 4 s, a round is still confirmed by three, and a restart hears from at least one of those three. A report is
still begun within 0.2 s of an acknowledgement. One thing is later: if a witness falls silent just before a round, the third confirmation comes from a
standby 0.1 s afterwards. One thing is lost: a fresh report is on three disks and not five for up to a second.

## What it costs

- **Compute nodes no longer clear a disk.** They can all fail at no cost to any shard, so no round may depend on them. Three storage nodes and
  two compute nodes used to start after a power cut without one storage node, and now wait for it or for an operator. Four storage nodes and two
  compute nodes used to start without two storage nodes, and now start without one. In exchange, switching off the compute nodes and then losing one
  storage node no longer stops those clusters.
- **Uneven racks leave some nodes few witnesses.** With four storage nodes in three racks, the two that are alone in their racks vote in every shard. Each
  must be able to run with only the other, and so must hear from the other after a power cut.
- While replicas move, a node in a small cluster may have fewer witnesses than usual, since [only the voters that will stay count](77-the-simulator-runs-the-witnesses.md#what-it-found).
- A killed process can be cleared by one of three witnesses, where it was one of five.
- **Six storage nodes that lose three at once, or are cut into halves, all stop,** as they did before. A campaign found it: 0 of 56 calls to shards with a
  majority were on time. Running on two of five witnesses would cure it, but a start would then need four, and six nodes could no longer start without a rack of two.
- A node that loses four of its six at once still waits for them. Both of those shards are then short of a voter, and one has no majority.

Several tests had been set up with witnesses that held no shard, and one of them required that two of a shard's three voters be silenced by the loss of
the third and of such a node. They keep their faults and their assertions, and those nodes now hold shards.
