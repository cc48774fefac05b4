# Ratis runs over our own transport, behind a gate

> Decision, [replication](areas/replication.md). Can Ratis be used as it comes? No. It lists each fault that we found, and our guard against it.

## The problem

Ratis comes with gRPC and Netty transports. Either means a second port, a second kind of authentication and more threads.
Above all, neither has a place to say "this replica may not vote yet", which the protection against old disks needs.

## The options

| Option | Why not |
|---|---|
| Ratis's gRPC transport, and not starting the server until the disk is cleared | Cannot stop a running replica from acknowledging, and needs its own TLS to keep strangers out |
| Our own log appender as well | More control, but it is most of a consensus algorithm |
| **Our own `RaftServerRpc`, with Ratis's default appender** | Chosen: four calls to carry |

Only the last was built. Each replica has its own Ratis server and its own RocksDB database, so that deleting a replica or
installing a snapshot is closing it and moving a folder. The databases share one cache and have no write-ahead log.

## What reading Ratis 3.3.0 found

The plan was to use its linearizable reads and its snapshots as they are. Reading its source changed that. These come from
the source, and were not reproduced against an unguarded Ratis.

| In Ratis | What could follow | What we do |
|---|---|---|
| A read skips the heartbeat round if the commit index was confirmed before | A deposed leader answers from the past | Our own read barrier. `DeposedLeaderTest` |
| A follower checks the leader's term under a lock, and appends outside it | A vote slips in between, against a log that lacks an entry about to be acknowledged | One message at a time |
| "Not the leader" is the reply both before and after appending | A command in doubt reported as not applied | A mark set just before the append |
| A listener's bootstrapping never ends, even once it votes | A later failed change stops the leader from sending to it | One private method, called by reflection |
| A replica in only one half of a joint configuration starts asleep | No majority if the leader dies during a change | A vote request wakes it |
| A failure to save the term is thrown to the peer, and forgotten | Votes in a term that is not on the disk | The node stops |

## What a review of moves found

A move first swapped a listener for a voter in one change, trusting Ratis's joint consensus. `InterruptedMovesTest` stops
the leader at each point of a move. The first five rows were reproduced there; the last comes from the source alone.

| In Ratis | What followed | What we do |
|---|---|---|
| A leader elected during a promotion makes the newcomer's appender twice, and throws | No leader ever again, with every node up. A campaign lost three shards in a way that fits this | Former listeners are cleared, by reflection |
| A voter refuses a candidate that its own configuration does not name | One voter misses a move and the leader dies: the other two never elect | The request is passed on under a known name, and a term gets one vote |
| A listener refuses to vote | The same, if the newcomer missed its own promotion and restarted | Being asked makes it a follower, by reflection |
| A voter that is leaving may not stand | If its log is the longest, it blocks everyone | It is sent no entry before one who stays has it |
| A leader elected during a removal keeps the leaver's appender | The leaver never deletes its replica | The appender is dismissed |
| A new leader appends the new configuration without first committing the joint one | A and D commit under the new voters while B and C elect under the old | One voter in each change: three, four, three |

The first row hid the last: mending only the crash would have turned a stopped group into two leaders. Going through four
voters has a cost. If the leaver is dead, the group needs all the other three until it is removed, so that removal does
not wait for the map.

The same review found that any failure to open or read a replica retired the member, running out of descriptors included.
A wrong limit on every node would have ended the cluster. Such failures now stop the node.

## What a review of the log's files found

`LogSegmentsTest` failed on each of these before it was mended. The two missing syncs were seen in a recording of the
process's syncs. No entry was seen to be lost by them.

| In Ratis | What followed | What we do |
|---|---|---|
| A new segment is synced, but its name is not | An acknowledged entry relied on the file system's order of writes | Sync the folder before the segment's first entry counts. It costs one `stat` for each sync |
| A segment that is cut short is not synced | The same, for entries that were taken back | Sync it before the leader is answered |
| An I/O error during that cut is ignored. The next entry fails an assertion, and the message is never answered | The gate stayed shut for ever. Reopening the replica waited on it, holding the lock that all of the node's replicas need to start, move or close | Stop waiting once Ratis has closed. The replica is opened again from its files, and the member retires if they are damaged |

## What a stalled disk found

A node stopped because the file that was to hold its new term had vanished under it. Every place that saves a term is inside
`synchronized (server)`, but in an election that `server` is a wrapper, which nobody else locks. So a candidate saved its term
while the server saved another, through the same temporary file. By the source, the older term could also be the one that
stays on the disk, and a winner that stalled could take the lead in a later term. Neither was seen.

`Candidacy` puts those steps under the real lock, and drops them if the election has ended meanwhile. `ElectionsTest` failed
without it.

## Measured

Four nodes in one JVM, one group, commands of 200 bytes, on 11 cores of a machine whose load average was over 60. CPU is
for the whole process, so it covers all three replicas and the caller. These are single runs of a few seconds.

| | Each second | Median | CPU for each |
|---|---|---|---|
| Writes, one caller at the leader | 505 | 1.7 ms | 3.2 ms |
| Writes, one caller on another node | 404 | 2.1 ms | 3.2 ms |
| Writes, 256 callers on another node | 18,400 | 12 ms | 0.13 ms |
| Reads, one caller at the leader | 2,200 | 0.4 ms | 0.9 ms |
| Reads, one caller at a follower | 4,700 | 0.1 ms | 0.3 ms |
| Reads, 256 callers at a follower | 96,000 | 1.3 ms | 0.02 ms |

A follower reads faster than the leader, because its own request is half of the majority, and needs no second thread.

A lone commit costs 24 times as much as a shared one. `perf` shows no hot spot: 46% is the kernel, of which `fdatasync` is
11 points, and one commit is about 58 context switches, as it passes between Ratis's threads and the transport's. RocksDB is
5%, Ratis's own timers 2%, and the witnesses 2%. So nothing was tuned. What pays is fewer entries.

## A closed port ends the wait for an election

With election timeouts of 0.9 to 1.3 s, `./driftwood bench store --only failover` gave 2.4 s at worst. Shorter timeouts
would cost heartbeats at rest, and false elections on a busy machine. But a killed process's port refuses connections,
which is proof rather than suspicion. The survivors now compare logs, and the one that will win stands at once: 0.7 s at
worst of six kills. A machine that loses power or its network still takes the timeout.

## The cost

The binding leans on details of one version of Ratis, each named in a comment in `consensus/ratis`. An upgrade means
reading those again.
