# Which waits can be removed, and two races that were real

> Decision, [replication](areas/replication.md). Which outages must wait for an operator? Those that look exactly like a lost write.

## The problem

Five situations stopped a cluster, or part of one, until somebody stepped in. Reviews had also read two races that nobody
had reproduced. Nothing was to be made available by making it less safe.

## The races

Each got a test first, and each test failed.

- **A witness's replacement answered for it.** Witnesses were called by address, and whoever listened there counted. An
  emptied disk said that it remembered nothing, and that made up the number. The review had blamed a stale map, but it
  happened with a fresh one too. Now an answer counts only for the member that gave it, and a namesake's only shows that the
  witness is lost. If that leaves too few, their successors are asked, under a map as new as the answerers'. `OldDisksTest`.
- **A member that retires is replaced within its process,** while its uploads are still ending. Its successor deleted the
  folder of drafts, found it not empty, and the process ended. No data was at risk. `ShelfTest`.

## The waits

| Situation | Outcome |
|---|---|
| A dead voter and a dead newcomer stopped uploads | Removed. The leader drops the newcomer until it answers |
| Every seed is emptied, and they found a second cluster | No disk is left to know, so a setting has to: `cluster.founding_nodes=0` |
| A shard has lost two disks | `revive`, below |
| Three storage nodes and one compute node lose one of each, for ever | Removed, at a price, below |
| Three nodes lose power, and one never returns | **Stays** |

### Why the last one stays

Take nodes A, B and C, and two histories. In the first, the power fails at noon and A never returns. In the second, C alone
is switched off at noon, A and B save a write, A is cut off, and B is restored from an image of its disk taken at noon. When B and
C start, their disks are the same in both, bit for bit, and A is silent in both. So they serve in both or in neither, and
in the second, serving loses a saved write.

Waiting for `cluster.lost_after` and then serving was considered. It is the second history with a longer cut. An inode's
birth time would catch a copy made with `cp`, and not an image. So the wait stays, and a fourth storage node ends it.

### The price of the fourth row

`ReplacementTest` ends by killing a storage node and the compute node, and passed only while its reads took under the 4 s
for which the last round vouches. On a loaded host it hung: each survivor had three witnesses and needed two, and the map,
which could have excused them, was stopped by the same cause.

With three witnesses, either a running node can do with one, or a starting node with two, but not both: those two sets have
nobody in common. Letting a node excuse silent witnesses by itself after a time would have given both, by opening a new way to
lose a write. Instead, a compute node is never the third witness, and is otherwise chosen last, since compute nodes may all be
switched off together. So three storage nodes and one compute node now behave like three alone, after a power cut too.

## Reviving

The survivor takes its whole log as committed, since any of it may have been, and becomes the only voter. The danger is
the other replicas, should they turn up: their logs may hold other entries at the same indexes, in a later term. So the log
goes on from index 2^48, in a new *era*. Every other replica is then merely far behind, and is sent the whole state, and
anyone who knows of the new era ignores a leader from the old one. A home also begins a new series of numbers, or a
shard that remembered a lost invocation's write would take a new one's for a repeat.

The first version waited for ever for a file that only the lost disks had, and so kept the shard at one copy. A review
found that. A file that every voter says it has nothing of is now done without.
