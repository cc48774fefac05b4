# What an idle node spends its time on

> Decision, [replication](areas/replication.md). Why does an idle node use CPU? Heartbeats. Groups now share them, and quiet ones send fewer.

## The problem

An idle node should use under 5% of a core. The first run of `./driftwood bench store --only idle` gave 14.5% to 18.6%, on
three nodes with 13 replicas each.

## What was found

The guess was that something was spinning. Nothing was. A node woke about 550 times a second, and each waking cost from
100 to 250 µs, because the caches are cold by then. On the same host, the cost of a waking changed twofold within minutes,
so the counts below are better evidence than the percentages.

| Source | Wakings a second | % of a core |
|---|---|---|
| The JIT, as idle code slowly crosses its thresholds | 12 to 24 | 1 to 7, in bursts |
| Virtual threads: peers' messages, and two chores for each replica twice a second | 180 | 2.3 to 2.6 |
| Ratis's threads. 130 of the wakings are a wait of 100 ms for each replica, which cannot be set | 225 | 2.0 |
| The transport | 65 to 80 | 0.8 to 1.2 |
| Ratis's pause monitor, one for each replica, reading the collector's statistics | 45 | 0.5 to 0.8 |

## What was tried

| Change | Effect | Kept |
|---|---|---|
| A replica's chores rest for 5 s, unless one look for the whole node finds that its log has moved | 180 wakings became 115 to 140 | Yes |
| The pause monitors are stopped | 45 became 0 | Yes |
| All groups send their heartbeats at the same moment | Side by side, one node's work outside the JIT fell from 8.0% to 7.1% | Yes |
| C2's thresholds ten times higher | Side by side, the JIT fell from 1.9% to 1.2% | No: it would slow the warming of every node under load |
| Half as many heartbeats, by election timeouts of 1.7 to 2.1 s | Side by side, three nodes fell from 10.9-12.2% to 9.6-9.8% | No: still a miss, and a paused or cut-off leader would hold its shard up nearly twice as long |

That left 10.6% on the busy host and 8.2% on a quiet machine, with no single source worth more than about a point.

## Groups at rest

A profile of all three nodes gave the JIT 24%, Ratis's threads 24%, virtual threads 24%, the transport 14%, and the
replicas' upkeep 5%. Five sixths of it was in user space, much of that in code too seldom run to be well compiled. So the
aim was to run less code, and to change no timeout.

| Change | Wakings a second |
|---|---|
| Before | 526 |
| The heartbeats of groups at rest become one pulse for each peer, and the thread that applies entries gets a signal that is remembered, so it need not poll | 285 |
| Recovery reads a home's table only after its log has moved | 288, with that thread's CPU about halved |
| Chores begin at multiples of their interval, so that they wake the node together | 263 before and 252 after, both with the JIT's options below |

A pulse moves only the follower's election timer and the leader's record of its last answer. No read, vote or commit relies
on either. A group that the follower does not confirm gets Ratis's own heartbeat, at the usual time. `Pulses` has the
argument.

The cost is three more places where we reach into Ratis by reflection, kept together in `Hush`. And in a large cluster two
nodes share few groups, so a pulse there saves Ratis's work on each heartbeat, but few messages. That was not measured.

Not tried: answering pulses on the event loop, and fewer rounds with the witnesses, whose interval is part of the argument
against old disks.

## Where that leaves the figure

The benchmark measures from 20 s to 40 s after the start, while the JIT still takes a fifth. The busy host is a poor judge:
threads that no change touched cost 1.7 times as much in some runs as in others. In order, it gave:

| | The busiest node |
|---|---|
| Before | 10.0%, and 12.0% under the profiler |
| With pulses, in two of the slow runs, under the profiler | 11.5% and 10.2% |
| With pulses, and `-XX:Tier3InvocationThreshold=30` and its kin, which compile sooner | 8.0% |
| With all the changes, and those options | 6.1% |
| With all the changes, and the JVM's own thresholds | 7.8% and 8.6% |

On a quiet 32-core machine, pulses and the change to recovery took the figure from 8.2% to 5.0%, in one run each. That is
not under 5%, so it is still a miss. The aligned chores and the JIT's options, which are now in `jvm.options`, came later.
With them, that machine gave 5.1% and 3.4%, and the first one, by then quiet, gave 9.1%, 10.0% and 7.8%. So load was not
what made the first one dearer, and the goal is not reliably met. Writes resumed within 0.5 s of a leader's death on that machine, and 0.3 s before.

[Entry 44](44-quiet-groups-sleep.md) carries on from here.
