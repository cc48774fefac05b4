# Running nodes come first

> Decision, [replication](areas/replication.md). Who waits for witnesses: a running node in a cut, or a node that starts? The one that starts. A round needs two witnesses out of many, so halves keep running.

## The problem

A node needed [half of up to six witnesses](76-witnesses-are-the-voters-of-two-shards.md). Six nodes that were cut into halves, or lost three at once, all stopped,
though half of the shards had a majority on each side. That broke the first promise, and a plain campaign often failed for it.

Every set of witnesses that a running node may tell must meet every set that a starting node may ask, so a design can only choose where the slack goes. We put
running nodes first. A restart's wait is shown and can be ended by one command, while a cut strikes nodes that had been serving.

## The options

`scripts/witness_quorums.py` counts them. Each figure is the percentage of the shards with a majority that still do not serve, for so many nodes in so many racks. Up to
12 nodes it tries every case, and beyond that a sample. In every row the rule for a start follows from the rule for a round: those who have not answered must not be a
write quorum. "2 of 12" takes all the other nodes if there are fewer, and "2, or 3 of 18" needs three only when there are 18. With shard peers, each replica needs one of
its own two peers. "Two racks" needs witnesses in two racks. In the large clusters, "any cut" leaves a quarter, a half or three quarters.

| Halves | 3/3 | 4/4 | 5/5 | 6/3 | 6/6 | 9/3 | 10/6 | 12/3 | 100/6 | 600/15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Half of 6 | 0 | 100 | 30 | 100 | 100 | 58 | 60 | 59 | 51 | 49 |
| Shard peers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 2 of 12 | 0 | 100 | 30 | 0 | 0 | 0 | 0 | 0 | 0.28 | 0.46 |
| Two racks of 12 | 0 | 100 | 30 | 60 | 0 | 4.8 | 0 | 0 | 0.37 | 0.43 |
| 2, or 3 of 12 | 0 | 100 | 30 | 0 | 0 | 0 | 0 | 0 | 2.7 | 2.8 |
| 2, or 3 of 18 | 0 | 100 | 30 | 0 | 0 | 0 | 0 | 0 | 0.02 | 0.036 |

| Any cut, or any k down | 3/3 | 4/4 | 5/5 | 6/3 | 6/6 | 9/3 | 10/6 | 12/3 | 100/6 | 600/15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Half of 6 | 0 | 43 | 20 | 42 | 42 | 37 | 37 | 40 | 29 | 29 |
| Shard peers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 2 of 12 | 0 | 43 | 20 | 9.7 | 9.7 | 1.2 | 0.59 | 0.15 | 2.9 | 2.8 |
| Two racks of 12 | 0 | 43 | 20 | 29 | 9.7 | 8.2 | 1.5 | 2.2 | 3.3 | 3.3 |
| 2, or 3 of 12 | 0 | 43 | 20 | 9.7 | 9.7 | 1.2 | 0.59 | 0.15 | 7.2 | 7.1 |
| 2, or 3 of 18 | 0 | 43 | 20 | 9.7 | 9.7 | 1.2 | 0.59 | 0.15 | 2.3 | 2.5 |

| Power cut, 1 missing | 3/3 | 4/4 | 5/5 | 6/3 | 6/6 | 9/3 | 10/6 | 12/3 | 100/6 | 600/15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Half of 6 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Shard peers | 100 | 75 | 60 | 50 | 50 | 33 | 30 | 25 | 3 | 0.5 |
| 2 of 12 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Two racks of 12 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 2, or 3 of 12 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 2, or 3 of 18 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

| Power cut, 2 or 2% missing | 3/3 | 4/4 | 5/5 | 6/3 | 6/6 | 9/3 | 10/6 | 12/3 | 100/6 | 600/15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Half of 6 | - | 100 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0026 |
| Shard peers | - | 100 | 86 | 75 | 75 | 55 | 50 | 43 | 5.9 | 5.8 |
| 2 of 12 | - | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 0.13 | 0.37 |
| Two racks of 12 | - | 100 | 100 | 75 | 100 | 73 | 90 | 71 | 0.19 | 0.29 |
| 2, or 3 of 12 | - | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 0 | 0.01 |
| 2, or 3 of 18 | - | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 0 | 0.052 |

| Power cut, a rack missing | 3/3 | 4/4 | 5/5 | 6/3 | 6/6 | 9/3 | 10/6 | 12/3 | 100/6 | 600/15 |
|---|---|---|---|---|---|---|---|---|---|---|
| Half of 6 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Shard peers | 100 | 75 | 60 | 100 | 50 | 100 | 50 | 100 | 50 | 20 |
| 2 of 12 | 100 | 0 | 0 | 100 | 0 | 100 | 67 | 100 | 100 | 15 |
| Two racks of 12 | 100 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 2, or 3 of 12 | 100 | 0 | 0 | 100 | 0 | 100 | 67 | 100 | 0 | 0 |
| 2, or 3 of 18 | 100 | 0 | 0 | 100 | 0 | 100 | 67 | 100 | 100 | 0 |

A machine that reboots while a rack is down is the last table again, for that one machine. A process that is killed is not, because of the
[proof of downtime](94-one-witness-cannot-clear-a-disk.md).

- **Only shard peers are always available,** and no other rule can be: an island of two runs only if one witness is a write quorum, and then a start needs that very witness.
  But one node that stays down after a power cut then takes all of its shards with it, and under churn every reboot beside a dead peer strands a shard.
- **Six nodes cannot both run in halves and start without two.** A node and any two others may be a half. So `PowerCutTest`'s second case, which started four of
  six, contradicted the requirement. Its assertions now apply after the two have been left out, and after an operator's word.
- **Two racks** starts best, but stops 60% of the shards in halves of six nodes in three racks, which is the cluster that showed the defect. It would be a second rule, for larger clusters only.
- **Three of twelve** starts without a rack of six, but silences 2.7% in halves.

## The choice

**Two witnesses out of all the other nodes, or three out of 18.** What remains is the island of two, and in a large cluster a side so small that it has few majorities anyway.

A witness that has been silent for 30 s is left out, which lets a machine reboot during a long outage in a cluster of any size. One invariant limits that, and
the write quorum too: the witnesses that must survive any fault that leaves every shard a majority are a write quorum. It is computed, as a vertex cover, so uneven racks and
moving replicas need no rules of their own. Gone are the search over pairs of shards, its ranking, the replacement of silent witnesses, the stage in which witnesses were proposed, and
the rules for draining and starved nodes.

A start asks nearly everybody, so the witnesses on standby need not be told often. They hear of a round every 4 s, and not every second.

| Calls to witnesses each second, by arithmetic | 6 nodes | 10 nodes | 19 or more |
|---|---|---|---|
| At rest, before; now | 5; 3.5 | 6; 4.5 | 6; 6.75 |
| Under writes, before; now | 17; 15.5 | 18; 16.5 | 18; 18.75 |

A round that is not confirmed within 0.1 s goes to everybody, which is now up to 18 calls and was six.

## What it costs

- **After a power cut, up to 18 nodes start by themselves without one node, and no longer without two or a rack.** Larger clusters do without 2% of their nodes, and with ten racks or more, without a rack.
- **With fewer than ten racks, a machine that goes down within 30 s of a rack, or before it, waits for that rack** to return or be declared lost, or for an operator.
- A witness that was left out counts only once it has answered a round. A cut in the seconds after its return can therefore leave a node short.
- If the three witnesses that are told of every round all lose their disks, what the others know is up to 4 s old, and was 1 s.

## What was run

The simulator now cuts clusters into halves, keeps nodes away for 36 s, and has a shape of 19 nodes. With half of six witnesses put back, it silences a running node in 424 of 1,000 runs.
No run let an old disk vote, but long searches silenced a node for other reasons. Each has a scripted test.

| Runs that failed | Why | What changed |
|---|---|---|
| 3 of 60,000 | A testimony that reached a slow witness twice was synced twice, and the lease lapsed. We first took this for the stated limit on slow disks | It is synced once. A workload aimed at it went from 223 failures in 1,500 to none |
| 7 of 100,000 | In the two that we traced, a lost member or the node's own former disk held one of the 18 places. Three others did not repeat on later code, and two were not traced | Neither takes a place. All seven seeds have passed since, but a change shuffles the schedules |

After those fixes, 20,000 new schedules passed. The search of 100,000 was not repeated.

Campaigns on real processes had eight cores each, and ran before the last two fixes. Only 324 and 334 had the first. **None broke ISOLATED, and none gave a wrong answer.**

| `./driftwood chaos` | Seed | On time during the faults | Broken |
|---|---|---|---|
| Six storage nodes | 311, 322, 323 | All 3,041, 4,234 and 2,942. One more call was on an island of two | None |
| | 324 | All 1,982 | FINISHED once |
| `--storage 9` | 312 | All 5,278 | None |
| | 332 | All 3,224 | FINISHED 9 times |
| | 333 | 3,099 of 3,100 | FINISHED 202 times, PROGRESS at 99.47%, and ANSWER once, with 31 s |
| | 334 | All 1,625 | FINISHED 48 times, PROGRESS at 99.06%, and ANSWER 13 times, with 31 to 33 s in those that we saw |
| `--faults cut_in_halves --minutes 3`, on six and on nine | 321, 331 | All 367 and 255 | FINISHED once and 14 times |

In 332, 333 and 334, all ten nodes had just been restarted at once into full load, in the last two twice in a row, and the cores were saturated. We did not run those seeds with the
former witnesses, so we have not shown that sending late rounds to everybody played no part.
