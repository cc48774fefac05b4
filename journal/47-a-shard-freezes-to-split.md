# A shard freezes to split

> Decision, [replication](areas/replication.md). How does a shard split? It stops writes for a fifth of a second, and moves no file.

**Problem.** Six nodes found 24 shards. On 60 nodes that is one or two replicas each, so the fullest node holds twice
what the emptiest does, and 36 of them lead nothing. Founding with 240 shards gives the first six nodes 120 replicas each, and only
moves the limit. Shards have to split, with everything that makes a write happen once.

Only the chosen design was built. The others were turned down on paper, for these reasons.

| Option | Verdict |
|---|---|
| Copy half the keys to a new group through its log, and then switch | Sends every row and every file again, and needs a second phase for what changed meanwhile |
| Fork each replica as it applies the split entry, and never stop | The child's first state then exists only where that very entry was applied. Two replicas that catch up by snapshot skip it, and leave the only copy on the third |
| End the parent, and found two children | As safe as freezing, but groups would need a way to die |
| **Freeze the parent until the child has committed an entry** | Chosen. Any frozen replica, however it got there, can make the same seed. It costs a pause in that shard's writes |

Three smaller choices kept it short.

- **Files are named by their key's hash**, not kept in a shard's folder. Linking 20,000 files into the child's folder would
  have had to be durable on a majority before the parent could let go. Now a split touches no file, an upload in flight
  does not notice it, and `ShardId` left most of the store's signatures. The sweeper deletes a departed shard's files one by one.
- **The map is told afterwards.** Shard `i` of `n` equal ones has the child `n + i`, and the rule for when to split is a function
  of the map, so nothing is planned or handed out. The parent redirects. A split finishes, and both halves serve, while the map has no majority.
- **Each half numbers its writes in a new series.** One mark cannot speak for invocations that are unfinished in two logs.
  The old series' mark just stops, which leaves a few remembered results in each shard for good. The simulator catches
  letting it rise.

**A wrong guess.** The seed was first handed to an empty replica as if it were a leader's snapshot, which needed no new
code. Each split then stopped writes for 1.17 to 1.29 s. We blamed the election, but leaving that to its timeout made it 1.3 to 1.9 s.
The second went in closing the empty Ratis server. Opening the child straight from its seed gave **0.17 to 0.25 s** (16 splits
each, three idle nodes in one process). The old way remains for a node whose empty replica was called for first.

**Data moved,** in simulation with the real planner, from 6 nodes to 60, against the least that each step needs:

| Nodes added at a time | 1 | 6 | 54 |
|---|---|---|---|
| Copied | 1.12 | 1.05 | 1.74 |

The planner counts replicas and not their widths, so in one leap it moves wide shards whose halves must then move again.
Splitting all the way first would avoid that, but would put 192 replicas on each of the six.

**What it costs.** Shards double together, so a node holds anything from 10 to 20, and 60 nodes have 384. Nothing merges.
Each half carries the other's ended invocations until they expire, for up to a day.
