# One procedure for a revival

> Decision, [replication](areas/replication.md).

## The problem

`revive` had grown by cases: a survivor, a former holder ([1370](1370-a-revival-passed-over-a-former-holder.md)), a retired copy, an ancestor, a stranded child ([1371](1371-a-parent-overwrote-the-last-copy-of-its-child.md)),
an undone split. Each case had its own search, asked its own few nodes, and had to keep the others from undoing its work. It could still drop the last copy of a half, and then made that half empty without a word.

## The design

Every storage node lists every copy. One pure function, `RevivalPlanner`, walks the tree of splits and picks for each range by one order: epoch, then the nearer ancestor, then the log. All nodes then fence, and the heirs restart.

| Question | Options | Choice |
|---|---|---|
| Which groups have stopped? | Wait for an election; or count votes | Count them, from the newest replica's own voters and each node's promise. It takes no time, so it can be simulated, and a dry run is exact |
| How are old replicas stopped? | A new floor for each group, checked on every message; or a removal | A removal whose proof is the epoch's first entry. `PriorIncarnation` already enforces that, and every source becomes a folder that no longer changes. So the fake leader that made Ratis apply a whole log is gone |
| A parent that has missed splits | Have it split again, step by step; or write its range and children into its first state | The second. `MissedSplit` went with the first |
| A split that a restore undid | Redo it by itself, as `UndoneSplit` did; or wait for `revive` | Wait. It looked only at the child's voters, and used versions again. The cost is a command after such a restore, which now also mends [shards that had moved](688-a-later-map-founded-shards-empty.md) |
| A sleeper that is about to drop a half | Refuse to catch up, as `StrandedChildren` did; or keep hard links | Keep them, at the three places where rows go: the end of a split, a snapshot, and a removal. That needs no map, and the parent no longer stays down with its child |
| One command or two? | A second command applies the plan; or `--dry-run` | `--dry-run`, so that a script from the released documents still revives. The command prints the plan either way |

The revived map's epoch jumps too, so that the later map on a disk that turns up is never adopted.

## The simulation

`RevivalSimulationTest` runs the real planner on histories of writes to random majorities, moves, splits, late reports, lost and retired disks, and revivals that are cut short at any node or step.
It checks that no group that can go on is revived, that a range loses nothing which any disk has, and that each hash ends with one owner. It does not model frozen shards, uncommitted entries or witnesses, which the tests on real replicas cover.

Five faults were put into the planner by hand. It found three at once: no preference for a later epoch, none for a nearer ancestor, and one lane for all. It missed parents before children, and an ignored fence, until it was given a check and an event for them.

On five real nodes, one slept through two rounds of writes, eight splits and a drain, and two others were then killed. `revive` refused while the sleeper was down, and then revived 17 groups, one of them from its parent.
Of 80 objects, 70 had their latest write and 10 the sleeper's. The two banned nodes were started again, and the cluster settled with the same answers.

## Wrong guesses

- A frozen state was taken to need a majority of its child's founders. But a restart takes a state back to its last flush, and the new checkpoint flushes it just while it is frozen. So a parent that had long finished its split, and had moved, was revived
  needlessly. `SplitsTest` found that, and the simulation could not.
- The simulation's first failure was its own: it remembered a fence that had reached only a disk which was then lost.

## Cost

`revive` does nothing while any storage node is silent and not named, where it used to revive the simple cases. A revival that is cut short leaves its groups fenced until it is repeated.
A replica that passes a split without its child makes a checkpoint, which a newcomer that replays a log does needlessly. It shares its tables, and goes within seconds if the shards are whole.

## A shard that had never begun

`LastCopyTest` failed once in four whole runs: one shard was never revived. Its nodes were killed 3.5 s after the founding, and that shard alone shows no
hand-over and no split. An empty log is no copy, so the plan most likely left it for the operator to name, as it must. The disks were gone, so that is not proven.
The test now lists its bucket first, which needs every shard. No test on real nodes covers a revival before a shard's first election.
