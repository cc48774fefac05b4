# Acceptance consumes the event

> Decision, [invocations](areas/invocations.md). How does a write invoke a function exactly once? Its event is in its own shard, and the command that accepts the invocation takes it.

**Problem.** A write under a prefix must invoke a function exactly once. The write commits in its object's shard, and an invocation is
accepted by its home. Anything that is handed from one log to another needs an acknowledgement, and something that remembers it.

Only the chosen design was built for the nodes. The first alternative also runs in the simulator, as a breakage.

| Option | Verdict |
|---|---|
| Queue an event with the write, invoke under an id made from it, and then remove the event | It is safe only while the record lives. The simulator shows a second write when a record expires between the two steps |
| The same, but pin the record until the event is removed | The id could be routed to the output, which saves two commits. It needs a third step to unpin, and a dead shard would pin records everywhere |
| **Route the id to the written object, so that one command accepts the invocation and takes the event** | Chosen. There is nothing to acknowledge or remember, and a split cannot part the two. A triggered call costs three commits and never one |

**Which triggers a write names.** A shard could hold the triggers itself, but then making one would need every shard. So the writer names
them from its leased copy of the catalog, and making a trigger waits out the old leases. Buckets are believed without a lease, so that a healthy shard
goes on taking writes. To keep that, a writer without a lease queues an unmatched event, and the leader matches it later.

**A platform failure after a write** cannot be sent again, since a new invocation would repeat the write. Copying its history into a new
invocation would need the old code and the old versions anyway. So home suspends it where it would have given up, and resuming gives it its time back.
That took one branch in `Ledger`. Its price is that a triggered invocation may take longer than 30 s.

**Loops.** A depth limit of 16 would let a function with three outputs run 43 million times. Each write carries the set of triggers that led to
it instead, so a loop stops in its first round. A trigger therefore cannot recurse on purpose.

**One object at a time.** Two versions' invocations that ran together could leave the older one's output. So an event does not begin
while another of its object runs. An object that is written very often is therefore worked off serially.

**A purge names a serial.** A writer may learn of a trigger from the catalog's primary before the mirrors have it. A leader that reads the mirrors then takes the
queue for that of a deleted trigger. Its purge is harmless only if it stops at the last serial that it saw beforehand, and the simulator catches one that does not.

## Under faults

Each is `./driftwood chaos --traffic triggers` on eight cores, some of them two at a time. Every promise was kept in each.

| Faults | Seed | Versions checked | Triggers made |
|---|---|---|---|
| All kinds, 4 minutes | 1 | 5,821 | 49 |
| Splits, 2 minutes | 1 | 1,676 | 19 |
| Churn, 2 minutes | 2 | 5,812 | 42 |
| Splits, 1 minute, on nodes changed so that no writer ever has a lease | 3 | 1,502 | 10 |
| `outage --lose shard`, 1 minute | 4 | 1,777 | 20 |
| All kinds, 3 minutes | 5 | 3,552 | 32 |

Nodes that skip the wait for old leases broke TRIGGERED 45 times, and nodes that forget applied writes broke it 5 times.

## How soon

`./driftwood bench triggers` on six nodes of one core, with photos of 7 MiB on average. The nodes were still warming up.

| Uplinks | Uploads at half load | Within 2 s of being due | Its p99 | p99 after being saved |
|---|---|---|---|---|
| Unshaped | 241 at 13.1/s | 100% | 545 ms | |
| 250 Mbit/s | 62 at 2.9/s | **98.4%, a miss** | 2,860 ms | |
| 250 Mbit/s | 133 at 2.5/s | **97.0%, a miss** | 3,078 ms | 802 ms |
| Unshaped | 126 at 11.4/s | 100% | 580 ms | 213 ms |

The misses at 250 Mbit/s are the uploads' own: in the first of those runs, the 99th percentile of saving a photo was 2.3 s. Two more unshaped
runs gave 91.8% and 88.6%, and then refused every call. In the second, free space was watched: the uploads had filled the machine's disk down to
the reserve. The benchmark now stops and says so.

Beside a backlog of 5,424 thumbnails, callers at half load were all on time, though their median wait rose from 40 to 215 ms, which is the queue at which
admission stops background work. The backlog drained at 168 a second when left alone, where callers reach 188. A second run, unshaped, gave 237 ms, and 148 against 193.
