# Damage costs one replica, and not the node

> Decision, [replication](areas/replication.md). What should one damaged table cost? That replica, and no longer the whole node.

## The problem

A bad block in one table retired the whole member, and with it every replica on that node. In seed 3023 that happened 4 s
after another node's disk was lost, and six shards lost their majority.

## The options

These were settled by argument, and only the last was built.

| Option | Why not |
|---|---|
| Remove the replica from its group, and add it again | A change of members needs a majority, which is what may be missing |
| Empty it, and let it vote once it has caught up | With another voter gone it would never catch up, for want of a leader |
| Keep its log, and fetch only the table | A table that cannot be opened, or a bad log, would still need another way |
| **Empty it, but keep its term, its vote and where its log ended** | Chosen |

A voter needs its log only to compare ends with a candidate, so that one position is as good as the log. `Predecessor` has
the argument. A replica that finds damage while it runs is not emptied until a sound one leads: its log may hold a write that
no other has, and it can still pass that on.

## What reading Ratis added

| In Ratis | What could follow | What we do |
|---|---|---|
| A sole voter elects itself without asking anyone | An emptied replica that replays the log of a group that it founded alone could lead it, empty | It took a leader's state, and no entries before that. Now [it holds no election meanwhile](940-a-former-sole-voter-led-an-empty-shard.md) |
| A leader never lowers its record of what a follower holds | It would keep sending entries that the follower cannot attach | The record is reset when the follower says that it has less |

With the position ignored, `DamagedReplicasTest` served a list without its last saved item.

## What remains

If the damage is found when the files are opened, the end of the log is not known. That replica votes for nobody until a
leader has sent it the state, so with another voter gone too, that one shard stays down. A log that rots so as to look merely shorter is taken for an old
disk, and a damaged term or vote cannot be done without: both still retire the member. In one short campaign, one round of
flipped logs and tables cost two replicas, and the other retired the node in that way. Tables are not scrubbed, so damage
waits for a read or a compaction.
