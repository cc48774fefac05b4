# What a call costs after one commit, and why the aims are missed

> Decision, [invocations](areas/invocations.md).

**Every aim of CPU, requests and lines is missed.** A call makes half the entries that it did, and calls that lock a hot key get through five to ten times as often beside plain writers.

## The table

`call_cost.py`, on a37c69a0 and b4035fa2 at the same time: three nodes each, 12 replicas on a node, four shared cores at a load average of 200 to 400. So the rates are below the aims' own, and the waits are mostly the host's.
CPU is without the compiler, which still took 0.3 to 8.6 ms. These are three windows of 7 s. No answer was wrong.

| | a37c69a0 | Now | Ratio | Aim |
|---|---|---|---|---|
| Routed call at 12 a second: CPU, ms | 18.0, 14.5, 14.2 | 14.3, 14.0, 11.3 | 0.79 to 0.96. [On a quiet machine](3652-one-round-and-what-is-left.md) it was 0.74 | 0.4 |
| Its median wait, ms | 52, 22, 25 | 47, 17, 18 | 0.74 to 0.89 | 0.4 |
| Plain id at 8 a second: CPU, ms | 25.2, 24.4, 25.7 | 21.7, 17.1, 17.3 | 0.68 to 0.86 | 0.5 |
| Put of 10 KB at 12 a second: CPU, ms | 9.2, 8.4, 8.4 | 9.7, 8.2, 8.6 | 1.0 | 0.5 |
| Small GETs a core-second, in turns of 6 s, with the compiler | 6,629, 7,118, 7,518 | 6,387, 7,094, 7,465 | 1.0 | 3 |
| Requests and syncs of a routed call on 19 nodes | 22 and 18, by reading | 19.6 and 6.8 | | 8 and 5 |
| CPU outside the guest, in the mix of phones | 20% to 21% | Not measured here | | 10% |
| Lines in acceptance, commit and key queues | 6,754 | 6,543, and about 800 in classes that the census does not name | | 4,500 |

The 19 nodes were cold, and had 30 calls a second for one window of 11 s. They made 29.0 requests and 13.7 syncs for each call, from which an idle window's 9.4 and 6.9 are taken. Of the 19.6, witnesses got 5.5, Raft 3.3, heartbeats 3.3,
the note 1.9, the read index 1.4, queries 1.2, proposals 1.1, and shipping and the claim 0.8 each.

## What stands in the way

Profiles of three nodes at 25 requests a second each, without the compiler.

| ms | Routed call | Put |
|---|---|---|
| Ratis, and our code around it | 1.21, 0.20 | 1.48, 0.26 |
| Messages | 1.36 | 1.22 |
| Witnesses | 0.52 | 0.60 |
| Scheduling of virtual threads | 0.92 | 0.66 |
| RocksDB, with flushes and compaction | 1.47 | 0.72 |
| The sandbox, attempts and placement | 1.74 | 0.03 |
| The rest | 2.06 | 1.35 |
| **All, and the kernel's part** | **9.48, 1.67** | **6.32, 1.45** |

**Ratis has 13% of a call and 23% of a put,** or 15% and 28% with our code around it. The kernel's part is the roofline for these messages and syncs, so a call costs 5.7 times its limit. No method of ours has 0.3 ms.
Witnesses and Raft alone are 8.8 requests on 19 nodes, and [fewer witnesses lose writes](3400-holders-are-each-others-witnesses.md).

| Not built | The most that it could gain |
|---|---|
| Counters in memory | All of RocksDB's `get` is 0.4 ms of a call, and most keys that it asks for are no counters |
| The move at `open` | One query of those 19.6 requests |
| GETs on the event loop | A GET costs 150 µs. Switching threads is 11% of that and timers about 4%, so the gain is about a fifth. Kernel calls are 17%, and outside them no method has 4% |
| GETs from stored responses | It helps only repeats, at a node that holds the key: 3 nodes of 600 |

[The lock table](3962-one-lock-table.md) added 12 lines more than it removed. What is left at a key is one queue, with its three modes, its leases and its calls. The rest of the census is the commit, which [old logs keep as it is](3652-one-round-and-what-is-left.md).

## Hot keys

Clients that each wait for their call appended to one key, on the same clusters, in turns of 8 s. Some were told the size, and so took the lock. These are the calls that succeeded, told and blind. None failed, and every log was exact.

| Clients, told and blind | a37c69a0 | Now |
|---|---|---|
| 6 and 6 | 18 and 99, 17 and 126, 26 and 153, 43 and 232 | 102 and 87, 180 and 112, 276 and 178, 448 and 290 |
| 1 and 11 | 11 and 490, 12 and 509, 16 and 652, 15 and 652 | 78 and 491, 69 and 449, 136 and 875, 105 and 667 |
| 12 and none, none and 12 | 423, 572 | 788, 801 |

The last row has no rival writers, so its gain is that of fewer entries. Two of the new code's eleven runs had a call of over 2 s, which was not traced. Each node was then paused for 5 s in turn: no call failed, and the slowest took 5.3 s.
Slow disks were only simulated.

## A viral object

Two clients at each of the 19 nodes read 4 KiB of one object of 2 MB, 1,380 times a second in all, for 15 s.

- [Relays](3481-relays-for-a-viral-objects-look-ups.md) took 6,105 look-ups. The holders got 7,400 queries for the 12,800 reads of the other nodes. That rate is just above the one at which relays begin.
- All 16 other nodes joined the tree of copies. Before that they pulled 31% of their bytes from peers.
- While it was overwritten three times in 10 s, that share was 74%, and all 12 reads after a write were fresh.

So it spreads, but a node copies a file only after its own reads have paid for that. Among 600 gateways, small ranges of a large object would reach its holders for many seconds. Copying by the cluster's heat is the next step, and needs that many machines to judge.

## The earlier bugs

All 37 scripts that show earlier bugs of commits, the store, disks and operations pass on b4035fa2. Two of them first gave up in their set-up, while the 19 nodes were starting on the same four cores, and were run again.
