# What Ratis costs

> Decision, [replication](areas/replication.md).

## The question

Would a Raft of our own, on one event loop and with one log for each node, pay for its risk? The commit "journal: add a prototype of replication without Ratis" has one, with Netty, a RocksDB for each replica and witnesses.
It has no elections, gateway or objects, so it is a floor.

## The comparison

These were measured at 9bf91d57, with three nodes on four cores, 12 shards and values of 1 KiB, as medians of three interleaved runs on a busy host.

| A lone commit, at 200 a second | CPU, ms | Syncs | Switches |
|---|---|---|---|
| Driftwood | 8.5 | 5.8 | 81 |
| Driftwood without witnesses, which is unsafe | 5.7 | 3.0 | 44 |
| etcd 3.4.16 | 4.0 | 3.3 | 92 |
| The prototype | 2.4 | 5.5 | 38 |
| The prototype, with all three replicas in place of witnesses | 1.8 | 2.9 | 24 |

With 256 clients Driftwood took 3,029 puts a second, etcd 9,207 and the prototype 18,623. The last row's rule loses a write if two disks are old.

## How much is Ratis's

After [1703](1703-only-the-majority-asks-its-witnesses.md), three of its six nodes were profiled at 100 trivial calls a second. There were 32,785 samples, each given to the innermost package of ours or of Ratis.

| | Share of all CPU |
|---|---|
| The transport and Netty's loops | 19% |
| Ratis, with its logs' writes and syncs, which are 2.6% | 12% |
| Witnesses, with their syncs | 7% |
| Scheduling virtual threads | 6% |
| RocksDB and its tables | 5% |
| Our messages for replication | 4% |
| Our code around Ratis | 3% |

Ratis's threads make 29 of the 140 switches, and use a quarter of the CPU, but nearly half of that is our own applying of commands. No method stands out, since all code runs cold.

## The choice

Ratis stays. A core that cost nothing would save about an eighth of a trivial call, and by estimate 3% to 4% of a media call.
