# What an entry costs is cold code, so only work that is left out or batched counts

> Decision, [replication](areas/replication.md). What an entry costs is cold code.

**The aims were missed.** A put of 10 KB costs a tenth less, where the aim was half. A trivial call costs 6% less through these changes. Small GETs were to triple, and are as before.

## The problem

At 30149166 a put cost 5.8 ms of CPU and a trivial call with the gateway's id 8.8, without the JIT. That is on four nodes that shared four cores, with 12 replicas and 25 requests a second each, and the optimising compiler.
The call made 70 wake-ups and 259 system calls. The guess was that handing over between threads is most of the cost. It is not.

| Experiment | Result |
|---|---|
| The kernel's share, with all wake-ups, sockets and syncs | 1.4 of the call's 8.8 ms, and 1.3 of the put's 5.8 |
| RocksDB looks for an absent key in a loop, and after a sleep of 3 ms | 0.6 µs and 18 µs |
| The compiled methods that one node ran during 7 s of trivial calls | At least 1,447, with 4 MiB of code. A core's own cache holds 2 MiB |
| Each node is pinned to one core, so that no hand-over changes cores | The call went from 8.7 to 8.2 ms, and the put from 6.0 to 5.7, in one window each |
| All anonymous memory, and then the libraries' code, is collapsed into huge pages | The call: 8.8 and 8.0 before, 8.2 and 8.4, then 8.8 and 7.7. No gain |

So a step costs what it takes to fetch its code and data, on whichever thread it runs. That repeats [1782](1782-one-thread-for-a-message.md), now with the optimising compiler.
A profile with `-XX:+PreserveFramePointer` also shows virtual threads thawing on the JVM's slow path, for 0.2 ms of a call and 8% of a GET. Nodes run without that option, so I did not pursue it.

## Each change

The first four were profiled together, in one window of 6 s. The host was busier then, so their figures are scaled by the threads that did not change, by 1.18 for the put and 1.11 for the call.

| Change | Where it shows | Before | After |
|---|---|---|---|
| Followers apply at the beat, and the leader keeps the effects of its trial. These two were not measured apart | The applying threads, put and call | 0.88, 1.28 ms | 0.41, 0.71 ms |
| Neither the leader's own sync nor the spare's reply wakes Ratis's commit thread | Its wake-ups, and its CPU for a put | 3.2, 0.11 ms | 1.0, 0.05 ms |
| A promise's own thread announces its round, and witnesses sync on platform threads, for which the JDK wakes no spare carrier. **Removed again.** It is in f89159ae | Carriers that wake carriers, for a put. CPU of carriers and witnesses | 6.9, 1.15 ms | 3.7, 1.12 ms |
| A disk with over 8 GiB free is looked at every 150 ms | `statfs` on carriers, for a call | 4.0 | 1.4 |
| Under TLS a sender encrypts and writes by itself | [3681](3681-a-sender-encrypts.md) | | |
| The log's CRC uses the processor's instruction, but for a segment's first entry | A put of 100 KB | 0.31 ms | 0.03 ms for a thumbnail of 1,024 pixels |
| Parity is made by words | A MiB, in a loop | 561, 598 µs | 190, 178 µs |
| Names are checked without patterns or streams | A call | 0.07 ms | Not measured |
| The cache of layouts has a flat key, and a look-up hashes its name less often | A thumbnail | 0.13 ms | Not measured |

The first four together, with the one that was removed, beside 30149166 in three alternating turns of 8 s, without the JIT:

| | CPU, ms | Switches | Median, ms |
|---|---|---|---|
| Put, before | 6.67, 6.54, 7.22 | 80 | 4.6, 5.1, 5.0 |
| Put, after | 5.91, 6.26, 6.14 | 69 | 4.5, 4.8, 5.1 |
| Call, before | 8.89, 8.70, 8.49 | 95 | 8.1, 7.6, 6.9 |
| Call, after | 8.44, 8.31, 7.89 | 87 | 7.1, 7.6, 7.0 |

An earlier series ran both at once, when the new nodes were four minutes old. The put gained 7%, and the call nothing: 10.12, 9.08 and 9.43 ms against 9.11, 9.86 and 9.41. Every output was read back, and none was wrong.

**The cost.** A read at a follower may first have to apply 32 entries. After eight puts to one key, the median GET took 1.9 to 2.9 ms against 1.4 to 1.5, though on nodes that had served few GETs. The follower now begins to apply before it
asks its leader, which was not timed. A new leader has as many entries to apply. `SlowDisksTest` and the tests of elections pass, but neither slow disks nor failover were timed. A busy leader used to tell its follower of commits late, and that rule is gone.

`OutOfRoomTest.aStateThatCannotBeFlushedIsMadeAgainFromItsLog` failed once, with six classes on four cores: the flush on the full disk succeeded. It then passed four times by itself. The guess that the node had flushed by itself while the
disk was filling was wrong, since a fill of 25 s passes. A pause of 32 s before the fill fails it: the timer has then flushed the state, and a flush of nothing needs no room. The test now puts that timer off, and passes with the pause.

## Not built

| Idea | Why not |
|---|---|
| The spare follower always gets batches | The largest that is left, about a tenth of a put by the profile, and 7% in [1703](1703-only-the-majority-asks-its-witnesses.md). Busy nodes do it already, so it would leave every write on two disks for 0.4 s to save CPU that is idle |
| Counters stay in memory while applying | Every write also asks for absent keys, so RocksDB's cold code would still run once |
| The appender counts the majority itself | It needs Ratis's monitor, and a leader that steps down holds that while it waits for the appender |
| Testimony rides on an append | A leader may testify only after its own sync, which would then precede the append. And beyond 19 nodes its followers are not its witnesses |
| Appends and testimonies are answered on the event loop | Both wait for a disk |
| Less periodic work | It is 0.3 to 0.5 ms of a put here, but only about 1% of a core on each node |
| Capturing only for a hop that moves | A hop that stays already scans nothing. All scans of pages took 0.14 ms of a thumbnail |
| Moving at `open` | It saves one request of about 15, and needs the object's size before the look-up |

## What stands in the way

| A put, in ms, by the innermost frame | Before | After, scaled | Of that, the kernel |
|---|---|---|---|
| Ratis, with three syncs | 1.19 | 1.07 | 0.41 |
| Our code around it | 0.31 | 0.26 | |
| Twelve messages | 1.12 | 1.08 | 0.36 |
| Witnesses, with three syncs, and carriers | 1.15 | 1.12 | 0.31 |
| Machines and RocksDB | 0.89 | 0.45 | |
| HTTP, routing and proposing | 0.58 | 0.53 | 0.05 |
| Periodic work and the rest | 0.59 | 0.36 | |

**Ratis's share of a put is 22%, or 27% with our code around it.** The kernel's 1.2 ms is the roofline for these messages and syncs, and a put costs four times that. Half of the old cost is 2.9 ms, and the first four rows alone are 3.5.
So no trimming of the rest reaches it. That takes the [core of our own](3401-ratis-stays.md) that was declined, with leaner messages, or entries that wait for company.

Saturated, the same nodes served 4,600 to 4,950 small GETs a core-second at 30149166. Of 210 µs, the socket's write and HTTP's loop take 30, the read index and the queries of other holders about 50, and threads 25. Three times as many would leave 70 µs, which is less than those alone.
The rest has no method above 9 µs. Only a second path that answers from stored responses, with a lease in place of the read index, could reach the aim. It would weaken the promise of fresh reads, so it was not built.
