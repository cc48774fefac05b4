# What a commit costs, and how many commands share one

> Decision, [replication](areas/replication.md). How do commits get cheaper? Commands share an entry, and a busy node waits for more of them.

## The problem

Every invocation commits two or three times and looks up at least once. In a large cluster a group sees only some tens of
commands a second, so commands seldom met in one entry, and each paid for a whole one: 68 context switches over three replicas.

The figures below come from four nodes in one JVM, on three cores of a busy host, with the quick compiler only, as small
nodes have. One group takes commands of 200 bytes from the node that has no replica. CPU is for all four nodes, with their
witnesses. They are single runs of a few seconds, by a program that is not in the history. This host charges about 0.1 ms for
each switch, twice what [entry 22](22-ratis-behind-our-own-gate.md) saw, so trust the counts and the ratios.

## Fewer wakings

The profile was flat: 41% the kernel, 19% of it futexes and 7% `fdatasync`; RocksDB 7%. So each thread was asked why it woke.

| It woke because | Now |
|---|---|
| Ratis signals its appenders whenever any commit index moves, four times for each entry | `Cadence` passes on only the signals that have work behind them |
| A follower passes each synced append to one more thread | It finishes on the log's own |
| A thread was started to commit the queue, and another for each read's round | The caller does it, unless one is under way |
| A virtual thread's timeout wakes the JDK's timer, to set it and to cancel it | `Alarms` |
| A leader asked both followers to confirm a read, each on a new thread | It asks the one that answered last, and both only if that fails |
| A read from afar went to any replica, and a follower had to catch up first | It goes to the leader |
| Every message passed through the event loop's thread | The transport writes from the caller's |

Ratis's own timers, 2% that nothing read, are gone too.

| One caller | Before: CPU, switches, median | After |
|---|---|---|
| A write | 6.4 ms, 68, 3.7 ms | 5.1 ms, 45, 2.9 ms |
| A read at the leader | 1.8 ms, 25, 1.0 ms | 0.66 ms, 8, 0.47 ms |
| A read at a follower | 1.0 ms, 15, 0.76 ms | 0.65 ms, 8, 0.48 ms |
| A read from another node | 2.2 ms, 26, 1.6 ms | 0.83 ms, 11, 0.71 ms |

The guess was that a write would halve. It lost a third of its switches and a fifth of its CPU. What is left is three logs, three
appliers and six messages, each run with cold caches, and no step of that is over 8%.

## Many commands in one entry

Three ways were built. *Alone* gives each command its own entry, one entry at a time. *Shared* lets those that arrive during
a commit share the next. *Thrift* also, while the node's cores are busy, leaves up to 25 ms between the entries of a group with several
writers, and sends one follower its entries only five times a second. The switches are in "cluster: switches that turn off
shared entries and thrift, to measure both".

| CPU for each command, and median | Alone | Shared | Thrift |
|---|---|---|---|
| One caller | 5.7 ms, 4.4 ms | 5.2 ms, 3.2 ms | 5.2 ms, 3.0 ms |
| 64 callers | 4.1 ms, at 411/s | 0.25 ms, at 8,537/s | 0.27 ms, at 7,478/s |
| 20/s, other threads filling the cores | 11.9 ms, 5.7 ms | 11.1 ms, 6.0 ms | 9.5 ms, 6.4 ms |
| 80/s, the same | 6.1 ms, 4.7 ms | 6.3 ms, 4.4 ms | 4.0 ms, 13 ms |
| 500/s, the same | Reached only 300/s | 2.3 ms, 5.6 ms | 0.89 ms, 19 ms |

On real processes, with `./driftwood bench scale --storage 3 --compute 0 --cores 1 --churn 0 --steps 100x20,200x8,300x8,450x8`,
this share of invocations was on time. The runs alternated, the load came from the same three cores, and the host's load
average rose from 57 to 185 meanwhile. No output that was read back was wrong.

| Offered | Alone | Shared | Thrift |
|---|---|---|---|
| 200/s | 0% | 54% and 99% | 100% and 100% |
| 300/s | 0% | 48% and 26% | 99.7% and 93% |
| 450/s | 0% | 35% and 12% | 60% and 8% |

*Alone* collapsed, with waits of over a minute, since a group then cannot go faster however long its queue grows. Several entries
in flight might have spared it that, but not its CPU, and were not built.

Thrift is kept. It waits only when the cores are busy, because otherwise the wait buys nothing. The gap was later let
grow to 75 ms on a node with no core to spare.

## Not built

- **One log for all of a node's groups, or one message for all that go to a peer.** Among 600 nodes two share hardly a group,
  and syncs are 7% of the cost.
- **Reads under a lease.** They would need no round trip, but a paused process could answer from the past.
- **Fewer rounds with the witnesses.** They are much of the cost at 20 commands a second, but their pace is what bounds the
  window in which an old disk can pass.

## The cost

On a busy node each commit can wait out the gap, and a write is on two disks rather than three for up to 0.2 s. A follower
that stalls costs 25 ms once, and a read 0.55 s once. There are four more private fields of Ratis in `Hush`.
