# The simulator runs the witnesses

> Decision, [testing](areas/testing.md). Can the simulator find what witnesses do to availability? Yes, now that it runs them. It found five defects, and corrected several of our claims. A million schedules then passed.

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
| 1 in 10,000 | With no witness to spare, and syncs of up to a second at both ends, a lease lapsed for a moment | The limit is stated as 0.75 s. The simulated disks kept to it, until [the review](#a-review-of-the-corrections) |

Two more failures were the simulator's own. A node that could reach only one peer was never sent the map, and that peer could be a node that had not joined yet.

## A million schedules

Each run took its seeds in four equal ranges, from 1, 2, 3 and 4 million, and went on past a failure.

| Code | The six other workloads | `FAILING_MACHINES` |
|---|---|---|
| a06022f | 0 of 937,500 failed | 1 of 62,500 failed |
| 1f51f85 with the two fixes below (6da5701, 0731198) | 0 of 937,500 | 0 of 120,000 |
| The same with syncs of up to 1 s, as in da1866a, and a stricter check of old disks. Seeds from 1.1, 2.1, 3.1 and 4.1 million | Not run | 1 of 100,000 |

| Seed | What happened | What changed |
|---|---|---|
| 1000812 and 2004509, on 4627fb4 | **An old disk voted.** Both times a drained node, no longer a witness, gave a proof of downtime | This is the second defect above, which 80abe88 had fixed |
| 2002230 | A node that reached its witnesses only through a relay kept a lost one, because only direct answers counted towards a change. One more fault silenced it | Relayed answers count |
| 2019694, found during the review | A node with a slow disk was cut off from its witnesses. It tried the relay only after its next sync, and its lease lapsed | When the lease is short, a timer tries the relay as soon as a call is overdue |
| 4123159 | A lease lapsed with no witness to spare, and syncs of over 0.75 s at both ends | Nothing. It is the stated limit, so a long search will meet it again |

A change to the protocol shuffles the schedules, so a seed is no regression test. `WitnessProtocolTest` scripts these two defects, the former witness and the backlog. Each case fails without its fix.

## A review of the corrections

The workload was corrected seven times while it was written: the five above, and two that give a node time to change its witnesses after it has missed a move (4d2acf1, 5b842bf).
Somebody who had not written it undid or tightened them. The two that concern the simulator's own gossip were only read, and excuse nothing that the reference promises.

**Lowering the syncs to 0.75 s hid a defect.** At 1 s, 3 of 25,000 runs fail without the fix for a witness's backlog, and none of those seeds fails with the fixes. The limit is real, but
it is met ten times more rarely than we had thought. The simulated syncs take up to 1 s again.

**The allowance for a missed move is wider than the reference was.** Without the last two corrections, one more run of 20,000 fails (2012355). A node woke while half of its old witnesses were away, could not finish
changing them, and was silent 13 s after its return though every shard had a majority. The reference said "about a second", and now states the condition.

**The check of old disks excuses too much, but hid no breach.** It allows a recent promise to be lost if any machine at all was paused, cut off or slow. As an experiment, we required instead that a loss which a
write quorum had synced be caught, unless the node itself or the very witness that cleared it had been out of touch or slow in the node's last 3 s. That held for all 45,194 such disks in 100,000 runs.

But **285 of them used that exception, and voted.** The workload aims at this, by pausing many witnesses as the node starts, and it has no peers to catch the copy. One witness that was paused for the node's last
second can clear a disk of which the five others know better (4011836). The reference had said that such a witness "heard from the node up to its end", and is corrected. Worse, a cleared disk raises its counter with every
round, even without a lease. So it soon overtakes the evidence, and the witnesses who knew then confirm its rounds (4010541). They could refuse, if a testimony named its process and the counter that it started from. That changes a format, and is not built.

**Giving `Send` an age of zero (e6181cb) did not weaken `ROUTED`.** Its sends were never too late before either, and the simulated age changes no verdict in 25,000 runs. But no send there outlives a record, so the workload
does not test that commit, and only `SendTest` does. With records that expire at 23 s and not 100 s, 23 of 25,000 runs fail at age zero, as a send gets a second outcome. With the simulated age none does. That would make a good further workload.
