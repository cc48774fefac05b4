# 2141. The checker's rules in full

> Decision, [testing](areas/testing.md). The checker's rules in full.

These are the exact checks, excuses, loads and faults behind [the promises](../docs/promises.md), and the results of earlier campaigns.
They moved here when [the manual was shortened](2140-a-short-manual.md), and describe commit 95771f2f.

## From `promises.md`

### The five promises

Names in capitals are the checks, as a campaign's report prints them.

| | Promise | Checked by |
|---|---|---|
| 1 | **An answer.** An accepted invocation ends in one committed result or a definite failure, never silence. Once a majority of replicas is reachable, this happens within 30 seconds | ANSWER, ONE_OUTCOME, ATOMIC, ISOLATED, PROGRESS |
| 2 | **Majority.** A write counts as saved only when a majority of the object's replicas has synced it. The client sees success only after that | SAVED and LINEARIZABLE, under cuts, lost disks and power loss |
| 3 | **Once.** Crashes and retries never apply a function's write twice | ONCE |
| 4 | **Fresh.** A function reads its own earlier writes. Its reads are never older than the object's version when it started | FRESH |
| 5 | **Bounded.** Under overload or partition, new work may be refused or delayed with an explicit error. Memory stays bounded rather than crashing nodes | BOUNDED, EXPLICIT |

The first promise is still broken in these cases. They are known issues, and explained further on:

- **An island of two storage nodes stops,** even for the shards that have their majority on it. In a cluster of 19 or more, so does a node that cannot reach 16 of its 18 witnesses.
- **A machine that reboots waits for its witnesses,** in each shard that has a holder down. After a power cut, a cluster of up to 18 storage nodes does not start by itself without two of them, or without a rack of two or more.
- **A majority that includes a node with under 0.08 of a core** may be too slow. So may one with two slow disks under heavy writes, or one that has just restarted on busy cores.

| Check | It fails if |
|---|---|
| SAVED | A read has other bytes than its version's write. After the faults, any holder lacks a saved write or cannot serve it. A bucket is deleted although a write to it was saved |
| ONCE | A line is in a log twice. Anything is found that no reply accounts for: a refused write, a write by a failure, or one by an invocation whose every send was refused. A multipart upload ends twice |
| ATOMIC | A failure lists a write. A read, a listing or a function misses one of an invocation's writes although another had been seen before it began, or sees a version between two of them. With the `accounts` load, a transfer misses the one before it, or the accounts do not have their sum when read under a lock. The audit holds each to its last transfer, which covers the sum at rest |
| LINEARIZABLE | Gets, puts, deletes, conditions, listings and functions' effects on one key fit no single order. A version is used twice. A function replaces another version than the one that it read. Two holders of one lock find the same count |
| FRESH | A function misses its own write, or one that was saved before it was first sent. It runs a version whose successor had been deployed by then |
| ONE_OUTCOME | Two replies give different outcomes. An accepted invocation is later not found, or an ended one is pending again. Two different requests are accepted under one key, or the same request gets 409 |
| RIGHT_RESULT | An output differs from the native build's, a result is not what the function must print, a valid request fails with a code that is not the platform's or as `disk_full` without a full disk, or any request fails with a code that nothing accounts for |
| JOB_ONCE | With the `jobs` load, an object that was saved before its job started was not acted on, any was acted on twice, or one that was written after the start was acted on |
| NOTIFIED | With the same load, the receiver never took the notice of an invocation that wrote, or got it under two ids, or got one of success for an object that was not acted on |
| TRIGGERED | With the `triggers` load, a version under a trigger's prefix was never acted on, one of the function's two writes for it is missing or repeated, two of one object's invocations overlap, or a version that no write made was acted on |
| ALIKE | At the end, two replicas of a group have different entries or different rows at the same index, or the last configuration in a voter's log names other voters than the map does |
| ANSWER | An accepted invocation never ends, or has no outcome after 30 unbroken seconds in which its home and the shards that it may write had a majority. A triggered invocation has not made its last write after 30 such seconds from its first, or from the write that caused it if no node's cores have been saturated for a minute |
| ISOLATED | From 10 s into a fault or after one, under 99% of the calls whose shards all have a majority get their answer within 1 s, and more than five do not, or more than two if that is over a quarter of them. A refusal is not on time. Each fault is judged alone, all are judged together, and so is the time between them |
| EXPLICIT | A status is not one that the API allows with that state, or is 500 `InternalError`. A running node drops a connection. A listing repeats a key, or is out of order. A revoked key is let in. A deployment gets 409 although no other can have overtaken it. A node that is running, whatever its link or its disk does, takes over 12 s for an object request other than an upload of over 4 MiB or a stalling download: the promised 10, and 2 for the client |
| REPLICATED | At the end an object is not served by three holders in three racks |
| BOUNDED | A node dies by itself, as it does at its memory cap, runs out of heap, or logs an error. A node is not ready, or the cluster not settled, 150 s after a fault, or a node still lacks files at the end. In an outage of four minutes or more, a survivor's live heap grows by more than a quarter and 16 MiB |
| PROGRESS | Under 99.9% of the valid invocations that were accepted, and all their life had a healthy majority in every shard that they use, succeed. Under half of all requests succeed |

Each shard's majority is judged from where its replicas were, which the campaign records whenever the map changes. A shard has
a majority unless two of the nodes that hold it, or that it is moving to, are impaired. Every shard has one while the impaired
storage nodes are all in one rack. Starved nodes, and nodes with a slow or nearly full disk or with flipped bits in their objects, count as reachable, however many they are, so an outcome
is due from them in time. Success is due only from a majority without them, though a node with a full disk must serve reads. The 30 s run from the first reply that shows the
acceptance, or from 2 s after the start of a send that waited and was accepted, whichever is earlier.

**A node cannot excuse itself.** It is impaired until its fault has been undone. If it was restarted, it is unreachable until it opens its port, but for at most 10 s, and owes no
success until it is ready, but for at most 20 s. If its data was destroyed, it is impaired until the cluster has settled, but for at most 60 s.

Two waits for witnesses are excused, because [no system can avoid them](158-what-cannot-be-told-apart.md). The checker works them out from the faults, and the
report names each with its length and its calls. Neither excuses a shard that has all its holders, and an island is excused only from ISOLATED.

| Wait | It lasts while |
|---|---|
| An island of two | Only two of the nodes that hold shards are in touch, and those two lack some shard's majority |
| A reboot with too many away | Since a node rebooted, those that are away have always been enough to have run on with it: two of them, or three from 19 nodes on, or any that make a majority of every shard with it |

ISOLATED judges gets, deletes, puts of up to 4 MiB and the first send of each invocation, at every node that is not itself
impaired, and on both sides of a cut into halves. A node with a slow disk is judged too. A program that waits for a lock is not, and nor is a write to a bucket that is being deleted. An
invocation's shards are its home and those of every key that it may read or
write. A call that is late or fails is counted apart, here and in PROGRESS, if one of its keys may be held by a commit of several keys whose home is down. The promise holds as long as the surviving nodes have the CPU for their load, which on one host they may not while a new process compiles its code. So for a minute after a node's
start, calls are left out, and counted apart, while a survivor's cores are over 90% busy. A long fault
gets no such excuse, because a cluster can saturate itself with retries. So a `--rate` that overloads the host breaks ISOLATED. In the test suite, which must not measure speed, on time
means 5 s.

### What the other pages promise

A test is named where a campaign does not cover a promise, or covers it only in part.

| Page | Promise | Checked by |
|---|---|---|
| http-api | Any node answers any request | Every client picks its node at random |
| | `failed` is final, and has written nothing. `refused` never runs | ONCE |
| | The same key and request get the same answer; another request gets 409 | ONE_OUTCOME, with rivals sent at once |
| | That holds for 24 hours, or for `invocation.keep_records` | Only for a campaign's length. Expiry is in `InvocationLedgerTest` and `RecordsFillDisksTest` |
| | A version rises with every write, a delete included. Conditions are checked in the same step as the write | LINEARIZABLE |
| | An error says whether the write may still apply, and comes within 10 s | ONCE, EXPLICIT, `NoMajorityTest` |
| | Ranges, copies and multipart uploads. A download that cannot go on is cut short | SAVED and LINEARIZABLE, with transfers |
| | ETags, metadata, conditions on reads and deletes, digests, limits, and real S3 clients | `ObjectApiTest`, `RealClientsTest`; not under faults |
| | A refusal for load or for a lost majority has `Retry-After` | `NoMajorityTest` |
| s3 | A request is honoured in full or refused, and a bucket may be named in the host | `RealClientsTest`, `HostAddressingTest`; not under faults |
| invocations | It ends even if its client and every node that saw it are killed | ANSWER, with clients that walk away; `ExactlyOnceTest` |
| | All of one run's writes take effect at one moment, or none does. An attempt that wakes late writes nothing | ATOMIC, and ONCE with logs that are chosen by a read; `ExactlyOnceTest`, `StormSimulationTest` |
| | The platform fails an invocation only with the codes that are listed | RIGHT_RESULT |
| | A trap is not retried. A function that kills its node is not retried for ever | `TravelTest`, `PoisonTest` |
| | A function that starts before it is accepted leaves no trace if its send loses | ONCE, ONE_OUTCOME, with throngs; `StormSimulationTest` |
| | A routed id changes no guarantee | Every check, with the routed load and in outages; `OneEntryTest` |
| | A trigger acts on each version once, by any route, and repeats no write | TRIGGERED, with the `triggers` load; `TriggerSimulationTest`, `TriggerOutageTest` |
| | One object's triggered invocations never overlap, and begin in the order of its versions | `TriggersTest`, for the order; not under faults |
| | A job acts once on each object that was there, and every notice arrives | JOB_ONCE and NOTIFIED, with the `jobs` load; `WalksTest`, `NoticeDispatcherTest` |
| | A trigger stays within its key, lists its failures, and is stopped if it feeds itself | `TriggersTest` |
| | A shard that is down disturbs only the calls that need it, and the keys of its own commits in flight, however long that lasts | ISOLATED, and BOUNDED for memory, in long faults; `OutageCampaignTest`, `OutageSimulationTest` |
| | A call that needs a dead shard is refused, or fails without writing. One that has committed is finished when its shard returns | ANSWER, in long faults; `DeadShardTest`, `OutageSimulationTest` |
| | Waiting costs one probe for each shard, and retries have a bounded share of a node | Campaigns see only the effect on others. The counts are in `ShardCircuitBreakerTest` and `OutageSimulationTest` |
| | Once a deployment has returned, no node starts the version before it | FRESH, with throngs, and in outages at every node, cut off or not; `TravelTest`; `CatalogOutageTest` |
| functions | A new version takes over only with its native code, and an accepted invocation outlives its function | `NativeEngineTest`; `DeletionTest`; `CodeCollectorTest` |
| functions | Opening pins a version, and a function's own write moves its open objects | SAVED, FRESH |
| | A function cannot tell that it has moved | RIGHT_RESULT, with live state; `RealCodecTest` |
| | A fork gives what its tasks would give in turn. They see the function's own writes | FRESH and ONCE, with the routed load; `ForkTest`, `ForkOnAClusterTest` |
| | The engines give the same bytes, and resume each other's continuations | `NativeEngineTest`, and campaigns with `--engine jvm` |
| | A hostile function ends with an error, and the node carries on | `HostileFunctionTest` |
| javascript | A script has the same guarantees, and cannot tell that it has moved or that its start-up was captured | `JavaScriptTest`. Campaigns only [with the probe's twin](128-an-independent-check-of-the-new-work.md#what-campaigns-had-not-covered) |
| clients | A call that is refused never runs, and a resend repeats no write | `ClientLibrariesTest`. Campaigns have a client of their own |
| load | Accepted work is never shed. A flow that asks for less than its share is untouched | PROGRESS; `AdmissionSimulationTest`, `SchedulingDelayLoopTest`. Campaigns do not judge fairness |
| | Hedges leave no trace | ONCE, ONE_OUTCOME |
| placement | A wrong guess costs time, never a right answer. Shared work and cached copies are never stale | FRESH and SAVED, with throngs and the viral load; `ReuseTest`, `ViralObjectTest` |
| | Overload is refused before it is accepted | ANSWER and PROGRESS, at twice capacity; `OverloadTest` |
| | A few nodes that are full make nothing late | ANSWER, under `starve` with a hot key |
| catalog | Functions, keys and buckets depend on no single shard, nor on the map's majority, even at a node that restarts meanwhile | ISOLATED, in long faults; `CatalogOutageTest` |
| | Code can be fetched while any one of its holders runs. A deleted function or bucket is used by no node | `CatalogOutageTest`, `CatalogTest`, `DeletionTest`, `BucketsTest`. With the `races` load, SAVED covers buckets. Campaigns delete no function, and meet lost code only by chance |
| store | A client's write applies at most once | ONCE |
| | Writes that share an entry, reads that share a look-up, and content that is kept once all behave as if alone | LINEARIZABLE and SAVED, with throngs |
| | A listing shows every write that was saved before it began | LINEARIZABLE, SAVED; with throngs, in small pages while shards split |
| | No read returns a damaged byte. Bad copies are repaired | SAVED, under flipped bits, and with transfers also in downloads that stall or break off; `DamagedFilesTest` |
| | An upload that breaks off changes nothing. One that pauses still succeeds | `CollectionTest`, `ReplacementTest` |
| | A replaced version stays readable for a time, and is then collected | Campaigns collect after 90 s; `CollectionTest` |
| | Writes go round one full disk. A full disk serves reads | PROGRESS, BOUNDED, `FullDiskTest` |
| replication | No pause makes a read stale | LINEARIZABLE, `DeposedLeaderTest` |
| | A write is saved by a majority even while a busy leader lets one follower lag | SAVED, in campaigns on nodes of one core; `BusyNodesTest` |
| | A group that has fallen quiet still replaces its leader | ANSWER and EXPLICIT, in campaigns at `--rate 1` |
| | A damaged log or table costs only that replica | SAVED, under `flipped_logs`; `DamagedReplicasTest` |
| | A node that kept running is not silenced while it reaches every shard's majority, or a write quorum of its witnesses | ISOLATED, with each rack of an aged cluster lost in turn, and under `cut_in_halves`; `RackOutageTest`, `WitnessRulesTest`, `MachineSimulationTest` |
| | A node whose link flaps steps aside | ISOLATED, under `cut_flapping`; `LinkFlapDetectorTest` |
| | A failed sync stops the node | `FailedSyncTest` |
| | A node with an empty, old or corrupt disk catches up before it votes or answers | SAVED, LINEARIZABLE, `OldDiskTest`, `DamagedReplicasTest` |
| | Every promise holds through a split, whichever holder dies, sleeps or is rolled back. A stale map costs only a redirect | Every check, since campaigns split a shard in each round; `chaos --faults split`, `chaos grow`, `SplitsTest`, `StormSimulationTest` |
| operations | A power cut loses nothing, and the cluster starts by itself once enough of its nodes are back | SAVED, BOUNDED |
| | Without the map's majority nodes still serve | ISOLATED, with `--lose map`; `PowerCutTest` |
| | A wait for witnesses is shown, and one command ends it | `WaitingForWitnessesTest`; not in campaigns |
| | On full disks, deletes and revocations work, accepted invocations end, and the cluster recovers by itself | `RecordsFillDisksTest` and `RecordsFillOneDiskTest`. Campaigns fill one disk at a time |
| | A node that is told to stop hands over, and finishes its requests | `RollingRestartTest`. Campaigns check only that the answers stay right |
| | Nobody is declared lost in a power cut. An emptied seed founds no second cluster | `AbsenceTrackerTest`, `FirstMapFetcherTest`; SAVED, under `empty_disk` |
| | Joins, drains and repairs restore three replicas on separate racks | REPLICATED, `ReplacementTest` |
| | A shard that is revived serves what its last copy had, and is repaired | `RevivalSimulationTest`, `RevivalTest`, `RetiredCopiesTest`, `LastCopyTest`; not in campaigns |
| install | A revoked certificate is shut out within 2 s | `TlsTest`; campaigns run without TLS |
| keys | Once revoking has returned, no node accepts the key | EXPLICIT, with transfers, and in outages at every node, cut off or not. A repeated revocation that gets 404 counts as returned |
| | A presigned URL lives no longer than the limit, and a stored page runs no script | `RealClientsTest`, `StoredPagesTest`; not under faults |
| | A key, a function or a rendition's URL does only what it was given | `KeysAndGrantsTest`, `RenditionsTest`; not under faults |
| | A function that opens a rendition gains no right, sees nothing stale, and gets the same bytes whether or not it was kept | `OpenedRenditionsTest`, with a damaged file and a paused and a dead owner; not under load |
| | No node serves a rendition of what a returned write has replaced or deleted | `RenditionsUnderFaultsTest`, with kills and pauses. Campaigns fetch none, but [a separate client has](128-an-independent-check-of-the-new-work.md#what-campaigns-had-not-covered) during some |

Everything that grows is listed with its bound in bounds.md. Campaigns are too short to check those: `./driftwood bench soak` does.

### What they showed

The last round ran with new seeds, each campaign once on a virtual machine of eight cores. **None found a wrong answer, a lost write, a late outcome or an unfinished invocation.
Two of the 18 broke a promise.** The code of e41db650 differs from that of 8c82b93b only by [relayed commands](121-a-follower-relays.md).
[The journal](128-an-independent-check-of-the-new-work.md) has the rounds that led to it.

| Commit | Campaigns | Seeds | On time during the faults | Longest to an outcome | Broken |
|---|---|---|---|---|---|
| 8c82b93b | Plain, twice on 6 storage nodes and once on 9 | 9140, 9150, 9141 | All 9,973 | 22.3 s | None |
| | Every fault on 20 storage nodes | 9142 | 1,504 of 1,505 | 9.1 s | None |
| | The routed, throngs, triggers and hot key loads | 9144 to 9147 | 13,451 of 13,453 | 17.6 s | None |
| | The viral load, with the probe in JavaScript | 9143 | All 2,086 | 3.6 s | None |
| | Transfers, with slow, stalled and full disks | 9148 | 516 of 517 | 16.7 s | None |
| | Five outages of a minute | 9151 | 12,336 of 12,338 | 21.6 s | None |
| | Cuts and bad disks, with 6,201 fetches of renditions | 9152 | All 253 | 1.5 s | None |
| | `--faults slow_disk,stalled_disk --minutes 3` | 9149 | 969 of 1,004 | 22.2 s | **ISOLATED twice** |
| e41db650 | Plain; a hot key; partial, one-way and flapping cuts; renditions | 9150, 9147, 9160, 9152 | 9,832 of 9,833 | 17.8 s | None |
| | Routed, with cuts, pauses, kills, splits and old disks | 9144 | All 2,201 | 15.0 s | **REPLICATED once:** one object had four holders in the audit |

At 8c82b93b the simulator also ran 100,000 schedules with the witnesses, and all passed. Of 42,000 others, three missed isolation in a long outage, by one call each.

#### Longer faults, on earlier code

These ran at commit 53eeaba, each on a virtual machine of its own with eight cores, unless the row says otherwise. Such machines differ
in speed by a factor of two. **No campaign found a wrong answer, a lost write or a late outcome. ISOLATED was broken, and so was FINISHED, a check of the time when each write took effect by itself.**
[The journal](83-the-round-of-long-faults.md) has every run, with those that were repeated on later commits, and an
[older entry](33-what-the-campaigns-found.md) has the rounds before.

| Campaigns | Calls to shards with a majority: on time during the faults | Accepted with a majority, and succeeded | Longest to an outcome | Broken |
|---|---|---|---|---|
| One rack of three killed for 10 minutes, at half load | 104,684 of 104,904, and all but 2 succeeded | All 70,464 | 5.3 s | None |
| A shard down for 15 minutes | All 50,888 | All 27,595 | 22.0 s | None |
| A shard down for 20 minutes, at 100 clients a second | 114,623 of 115,182 | All 59,781 | 26.6 s | FINISHED, for 177 invocations |
| Each of three racks for 3 minutes, and each of six for 2 | 69,004 of 69,019 | All 59,625 | 10.7 s | None |
| A shard or the map, five times for 3 or 5 minutes, in three racks and in six | 59,085 of 59,086 | All 43,738 | 22.3 s | None |
| A slow disk and a stalled one, for 5 minutes each | 38,794 of 38,865 | All 27,426 | 10.4 s | None |
| Six machines of two cores: power loss on one, on a rack for 3 minutes, on two racks' nodes, and twice on all | All 8,545 | All 17,573 | 2.5 s | None |
| Eight campaigns with 334 short faults and five loads | 71,835 of 72,170 | All 80,556 | 22.4 s | ISOLATED in five, and FINISHED for one invocation |
| Churn among six nodes of one core, at 168 clients a second | All 393 | All 42,292 | 14.2 s | None |
| `starve` twice, and `starve_mildly` | 19,305 of 19,337 | All 5,040 between the faults | 27.7 s | None |

The time is the longest that an accepted invocation was seen without an outcome while its shards had a majority. The first two rows are these commands:

```sh
./driftwood chaos outage --lose rack --minutes 10 --rate 150 --storage 6 --racks 3 --compute 0 --cores 1
./driftwood chaos outage --lose shard --minutes 15 --rate 60
```

In the first, each node has one core, so the lost rack's CPU is really gone. Without a fault those nodes were 99.2% on time at 280 clients a second
and 96.9% at 320, so 150 is about half of their goodput. In the second, the storage nodes' live heaps rose by 5 to 11 MiB from about 77, and their resident memory by 64
to 119 MiB, between the first quarter of the outage and its end. In a histogram from another such run, most of the heap's growth was the index of the consensus logs. The
index is bounded by the length that each log keeps, and under more load the heap [levelled off](98-five-suspicions-and-two-ablations.md#the-heap-levels-off) after 12 minutes.

### Where the promises stop

- **The 30 s need 0.08 of a core** on each node of a shard's majority. With 0.06 or less, invocations that were accepted before the nodes were
  [starved of CPU](78-a-starved-node-does-only-consensus.md) have ended only when the fault did. No answer was wrong.
- **Overload is shed before acceptance, with exceptions** ([the journal](52-pace-by-the-wait-for-a-thread.md)):
  - a download of over 4 MiB that has begun is not broken off while its holders answer, and can then take over 12 s, which campaigns report;
  - a call that takes half a second to reach the queue for a key has been accepted by then, so a flood of those for one key can fail as `conflict`.
- **The 99.9% under churn depends on the machine.** Five campaigns at e7a57af lost one invocation in all. But at 8b3c66e, on machines
  that restarted nodes more slowly, 168 clients a second gave 99.84% to 99.98%, and 200 gave 99.53% with outcomes of up to 37 s.
  We have not shown that the commits between them explain that.
- **A healthy shard is not enough if most of the cluster is gone.** A node refuses calls and keys while it reaches neither the map's
  group nor a third of the shards, since a revocation could have returned on the other side. The owner is still told the outcome of what was accepted. See the catalog.
- **A home that is down blocks the keys of its commits in flight,** even on shards that are well. See invocations.
- **A home that is silent, although its holders can be heard, earns no new time.** So its invocations can fail as `timed_out`, having written nothing.
- **Two slow disks in one shard can delay outcomes past 30 s under heavy writes, and that is a miss.** See [the journal](297-two-slow-disks-keep-invocations-pending.md).
- **Calls can be late while a shard's lead moves, and that is a miss.** See [the journal](511-calls-wait-while-a-lead-moves.md).
- **While nodes are starved, some work that needs them is accepted and then failed,** mostly early in the fault. That was 4.8% of all that one `starve` campaign accepted.
- **A send that got no reply can be accepted later**, even after a look-up has found nothing, since it may still be on its way. Keep its key.
- **A majority of replicas is not always enough after a reboot.** A rebooted node also needs its witnesses, so a cluster
  can wait although most of a shard is up. After a power cut it starts by itself without one storage node, but not without two, unless it has 19 or more.
  replication.md lists the cases.
- **An island of two does not serve.** A running node needs two other storage nodes, or with 19 or more, three of its
  18 witnesses. Only one of them may be a node that has just returned from over 30 s away. So when two nodes of four or more are left alone, even the shards
  that they both hold stop, unless the two have a majority of every shard. Serving there [cannot be had together with](92-running-nodes-come-first.md) a start after a power cut without one node.
  Status and health show such nodes as waiting for their witnesses, and `driftwood trust` lets them go on.
- **A machine that is resumed from a snapshot of its memory, or restored from an image together with its witness,** cannot always be caught.
- **Losing two of a shard's three disks** leaves it unavailable until an operator
  revives it, which can lose saved writes. A damaged log or table
  can count as the second, for its own shard only. Campaigns destroy one copy at a time, and flip bits on
  one node only.
- **A node stops if a sync fails,** which on some file systems a completely full disk can cause. A write that is refused only closes that
  replica until there is room. Campaigns excuse no death.

### The load

Clients arrive at random, in bursts, and do not wait for one another. Hot keys move to new shards every 10 s. The default
traffic is `races`, which is mostly `mixed`:

| Share | Errand |
|---|---|
| 35% | `functions/chaos/probe.c`, which follows a script and prints what it saw: several writes, write-then-read, conditional writes, deletes, an append to a log that a read chooses, a write and then a trap |
| 19% | The shipped functions: `append`, `sample` and the media functions, with every output checked |
| 22% | Puts, each read back at once through another node; conditional puts; deletes. From 48 bytes to 3 MiB |
| 23% | Gets and listings |
| 1% | Identical invocations through one node, with an overwrite of their source before the last |

Invocations are sent waiting or not, through two nodes at once, by clients that hang up and resend, and by clients that
never return. So many resends make gateways accept first: one started 3 of 265 waiting sends early. Under `--traffic throngs`
it started all 358. Those clients wait, and seldom resend. Most run the errands above, and the rest come in throngs:

| Share | Errand |
|---|---|
| 4% | Sixteen writers of one key through one node, most on the same condition, who then read it through another |
| 3% | Three waiting sends of one invocation within a second. Some hang up, and some are rivals |
| 2% | The same content, put again and again, and once more after its shards have collected it |
| 2% | A listing in pages of 50 |
| 1% | Eight identical functions that read, compute and swap, while their source is overwritten |
| 1% | Eight functions that read and compute alike and then write outputs of their own, while their source is overwritten |
| 1% | Eight calls for one piece of media work, each with its own output |
| 1% | Ten readers of a large file through one node, while it is overwritten |
| 0.25% | A new deployment, and an invocation straight after it |

There are more loads. What their errands leave is `mixed`, or `throngs` in `routed`:

| `--traffic` | Share | Errand |
|---|---|---|
| `races` | 3% | Three clients complete one multipart upload while a fourth aborts it. It may then be overwritten, and is completed again |
| | 1% | Four runs of `functions/chaos/counter.c` each add one to a file, under a lock |
| | 0.4% | A new bucket is deleted while three clients write to it, and is then made again |
| `transfers` | 3% | A file of 64 KiB to 24 MiB is put, whole or in parts through different nodes, and sometimes copied. Six readers fetch it or a range of it, and stall, while it may be deleted |
| | 1% | A key is made, used at every node, revoked, and tried at every node |
| `hot_key` | 50% | A function reads one key and writes an output. The key is the one at which a fault was last aimed |
| `viral` | 50% | The same work on the same file, through any node. Half of the calls then write an output of their own. One client in twenty overwrites it first |
| | 50% | Twelve gets of one small key. One client in twenty overwrites it first |
| `routed` | 50% | A function makes a blind write under an id that is routed to it. The key may be one that others write too. Some first read in the tasks of a fork. The write may be large, or be followed by another effect or a trap. Some ids are plain or point elsewhere, and some sends are async, resent or have a rival |
| `jobs` | 3% | 24 objects are written, a job is started over them, and 24 more are written among them. Half of the jobs are paused and resumed. Their receiver refuses a third of the posts. A cluster that you started must list this host in `notify.hosts` |
| `triggers` | 1% | A trigger is made, and its prefix is at once written through every node. Another trigger covers all the other clients' keys. For each version, each appends two lines to that key's tally |
| | 99% | As in `transfers`, with some routed calls. One client in ten then writes a new key, and watches its tally |

After the faults, the audit asks for every invocation, reads every object through each of its holders, and asks again for those
that it did not find. Then the nodes are killed, and each replica is brought up to a common entry from its own log, and compared with the others.

### The faults

They come alone, and two or three at once.

| On | `--faults` |
|---|---|
| Processes | `kill`, `kill_leader_after_write`, `terminate`, `pause`, `long_pause_after_write`, `long_absence` (until it is declared lost), `churn`, `kill_all`, `join_and_drain` |
| The network | `cut_leader`, `cut_rack`, `cut_one_way`, `cut_partly`, `cut_flapping`, `cut_in_halves`, `cut_map_majority` |
| Disks | `power_loss`, `power_loss_everywhere`, `nearly_full_disk`, `full_disk`, `slow_disk`, `stalled_disk` |
| Data | `empty_disk`, `old_disk` (a copy of any age, with or without a reboot), `flipped_objects`, `flipped_logs`, and `forgetful_majority`: of two nodes that saved a write, one forgets it and the other sleeps. In `forgotten_write`, which comes only when it is named, it sleeps until a read of that write is answered, or for 90 s, which is too long an outage for a short campaign to keep PROGRESS |
| CPU | `starve`: for 45 to 60 s, two or three holders of one key get 4% to 15% of a core each. `starve_mildly` leaves them 20% to 35%. These come only when they are named |
| Shards | `split`: a holder is killed, paused or rolled back, or sleeps, or all three are killed, while their shard splits. With it, some shard also splits in the midst of every other fault |
| Several at once | `cut_leader_during_move`, `election_on_full_disk`, `two_slow_disks`, `oldest_disk` (a copy from before the first fault), `forgotten_moment` (a forgetful majority whose copy is under 2 s old), `restart_without_some` and `power_loss_without_some` (one or two nodes stay away for 45 s), and `memory_pressure` (waves of invocations with heaps of up to 400 MiB) |

A seed under 10,000 leaves out the last row and has the traffic `mixed`, unless it is told otherwise, so that the journal's seeds mean what they did.

Each node has an ext4 file system of its own on a loop device. A power loss shuts it down without flushing, so unsynced
writes really vanish. That, the cuts and the caps on memory and CPU need root; without it, a campaign says which faults it leaves out.
The checks of time assume that the host is not starved: a campaign keeps about eight cores busy, mostly compiling after
restarts.

#### Long faults

The faults above end within a minute, mostly before any timeout has fired. `./driftwood chaos outage` makes faults that last for
`--minutes` each, on a cluster with the default settings. It first ages the cluster under load: one node gets an empty disk, one is
replaced by a join and a drain, and three are killed and restarted. Before each outage it runs without a fault for a while, for comparison.
Early in each, a surviving compute node is restarted, so that it must find every function, key and bucket again.

| `--lose` | What is lost |
|---|---|
| `rack`, `each_rack` | One rack with its compute nodes, or every rack in turn. Use `--racks 6` for six of them |
| `shard` | Two of a shard's three holders |
| `map` | A majority of the map's group |
| `slow_disk`, `stalled_disk` | One node's disk moves 256 KiB a second, or holds up every write |

`--by` says whether nodes are lost by `kill`, `cut`, `pause` or `power_loss`. Clients stop asking nodes that are dead or paused, as they would behind
a load balancer, but still ask those behind a cut. The traffic is `outage`: it is `mixed` with some `routed` calls, but clients back off when they resend. One
in ten reads with a tenant's key. A few deploy a function or revoke a key, and then try the old one at every node. Every
invocation that was left pending is asked for just before the outage ends, and then until it has ended or its nodes have been ready for 31 s.

### The checker can fail

`scripts/sabotage.sh` breaks the nodes on purpose, and expects a campaign to find a wrong answer each time: acknowledge at
one replica, skip the sync, forget applied writes or rounds, read or write past staged rows, commit or lock without checking, read without the look-up, trust an old disk, and make a trigger without waiting for old leases. The
breakages are a Java agent among the tests, so no release contains them. Each check is also shown a hand-made history that
breaks it, in `ObjectChecksTest`, `InvocationChecksTest`, `AtomicityChecksTest`, `TriggerCheckTest`, `IsolationChecksTest`, `RaceChecksTest` and `ExcusesTest`.

## From `SECURITY.md`

### What Driftwood defends against

| Who | What they can do | What stops them | Tested in |
|---|---|---|---|
| A stranger at the peer port | Connect, send anything, replay what they overheard | Each end proves that it holds the cluster's secret, over a fresh challenge. Until then a connection gets 1 KiB frames and 5 s, and at most 1,024 such are kept | `PeerPortFuzzTest`, `NodeProcessTest` |
| Someone on the path between nodes | Read and rewrite packets | Mutual TLS 1.3 on everything between nodes, consensus included. A certificate must come from the cluster's authority, bear the node's name, and not be revoked | `TlsTest`, `RollingRestartTest` |
| A stranger at the client port | Forge or replay a request | A bearer token or AWS Signature V4. Signatures, presigned URLs and forms expire, within a limit that can be set. A rendition's URL lasts until its key is revoked. Only `/v1/health`, CORS preflights and reading what a bucket's policy names are open to all | `AuthenticatorTest`, `KeysAndGrantsTest` |
| The same, to wear a node down | Trickle, flood, or send huge or malformed requests | Limits on heads, bodies, stalls and connections, and a budget for buffers, of which strangers may hold only a part, even with a form or a presigned URL. Large heads and unread replies are charged too, and a connection that makes no progress gives way. Garbage closes its own connection only | `HttpServerTest`, `ClientMemoryTest`, `HttpFuzzTest`, `HostileTlsTest`, `SilentStrangersTest` |
| Someone on the path to a client | Read tokens and objects | TLS 1.2 or 1.3 on the client port | `scripts/test_release.sh` |
| A client with a key | Name `../`, or the system's own objects | Keys are opaque and never become paths on disk. No client or function can name the system's bucket | `ObjectApiTest`, `RequestTargetTest` |
| The same | Reach beyond its permissions, directly or through a function | Keys and grants. An invocation may do only what both its function and its caller may. A revoked key stops working on every node | `KeysAndGrantsTest`, `GrantsTest` |
| The same | Store a page, and get the owner to open it on the console's origin | A browser is told to run no script in any object, and not to guess its type. The console keeps its token in no storage, and cannot be framed | `StoredPagesTest` |
| A key that may only write, or the holder of a presigned upload | Test guesses at an object's MD5 | A condition on an ETag needs the right to read | `KeysAndGrantsTest`, `RealClientsTest` |
| The author of a function | Run any WebAssembly | Its memory is bounds-checked, and it has no socket or file. Its CPU time, memory, output and effects are limited. It never sees memory that an earlier run left | `HostileFunctionTest`, `ValidationTest`, `GuestStackTest`, `HostCallFuzzTest`, `DecoderFuzzTest` |
| The author of a media file | Exploit a codec | Codecs run inside a function, so the most that they gain is what that function may do | |
| Another user of the machine | Read process lists and logs | Secrets come from files, and appear in neither | `NodeConfigTest`, `NodeProcessTest` |

A node refuses to listen beyond loopback without TLS unless `tls.plaintext` says so. Without TLS between peers, anyone on
the path can read objects, take a connection over, and guess at a weak secret offline.
