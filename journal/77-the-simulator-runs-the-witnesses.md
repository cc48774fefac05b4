# The simulator runs the witnesses

## The problem

Over a thousand faults on real processes never showed that [one rack's loss could stop the others](76-witnesses-are-the-voters-of-two-shards.md), because it
took a particular history. The seeded simulator tries histories cheaply, but there a shard was simply up or down by decree.

## The choice

The witness logic now takes its clock, timers, network and disk from a `WitnessEnvironment`, and is written as callbacks. That is against our habit of
straight-line code on virtual threads. But a simulated thread costs a switch at every wait, and a run has tens of thousands of calls to witnesses.

In the workload `FailingMachines`, 3 to 12 machines run that logic while the real planner moves their replicas. A shard serves only while a majority of
its voters is reachable and allowed to vote, and the real admission and recovery run on top. Raft itself is still not simulated. A run lasts
about 95 simulated seconds, and costs 60 ms of CPU.

| Sabotage | What fails | In how many runs |
|---|---|---|
| A silent witness is replaced by any node, which is the old defect | A node that kept running is silenced, though every shard has a majority | 32 of 400 |
| Any one witness clears a disk | An old disk votes | 5 of 300 |
| A witness on standby may clear a disk alone | An old disk votes, having lost a promise that it had reported | 5 of 800 |

## What it found

It found three defects. The first was in the new logic, and showed once a later change had shuffled the schedules. A node kept four witnesses, because that was more than it could
have had from shards that were not moving. The last move ended, and a rack failed 0.1 s into the change of witnesses that followed. Now only the
voters that will stay in a moving shard are chosen. We tried an exception for clusters in which that leaves only two, so that a restart would need
fewer answers. It silenced a node in 7 of 1,000 runs that began with three nodes, and was taken out.

The second, in one run of 8,000, was older. A node that had ceased to be a witness two seconds before still gave a proof of downtime, and cleared a copy
whose loss three witnesses knew of. A proof now counts only from a witness that the disk names.

The third, in one run of 5,000, was a witness that woke from a pause on a slow disk and synced each testimony in its backlog, while the lease that depended
on it ran out. Testimonies that arrive during a sync now share the next.

It also found three places where we had claimed too much. Each was a failure of a check as we first wrote it, and each is now
stated in [the reference](../docs/replication.md).

| Runs | What happened | What changed |
|---|---|---|
| 2 in 4,000 | A witness was cut off from a node for the node's last seconds, then found its port closed, and cleared a copy from one second before | Nothing. That is the documented window of 4 s, and the check now allows for it |
| 1 in 4,000 | A node was paused while one witness was replaced by a new disk, and woke when another was cut off | The promise is for nodes that are in touch while replicas move. The map [cannot excuse a witness](55-lost-witnesses-may-return.md) |
| 1 in 10,000 | With no witness to spare, and syncs of up to a second at both ends, a lease lapsed for a moment | The limit is stated as 0.75 s, and the simulated disks keep to it |

Two more failures were the simulator's own. A node that could reach only one peer was never sent the map, and that peer could be a node that had not joined yet.
