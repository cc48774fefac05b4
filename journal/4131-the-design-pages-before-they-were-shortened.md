# The design pages, before they were shortened

> Decision, [testing](areas/testing.md).

A review found the pages on invocations, replication and load full of private words, and each change of a threshold outdated them. They now give each rule and its reason, and leave thresholds and special cases to the code.
The glossary and the catalog went into the architecture page. The list of features' promises only repeated each feature's page.

I first meant to reach 28,000 words by cutting every page by half. The reference pages turned out to be tables of arguments, settings and limits, each of which a user needs, so they stay nearly whole.

These are the pages that shrank or went, as of 5920e76a, without their links.

## How an invocation commits

An invocation ends in one committed result, or in a failure that wrote nothing. Only [a revival] can undo that. This page explains that protocol. [The
HTTP API] says how to call it.

An invocation's id picks its **home**, one of the store's shards, and its record there is its only durable state. An
attempt keeps its writes in a private overlay until the function has succeeded, so a lost attempt is simply run again.

### What a client can rely on

- An accepted invocation ends, even if its client and every node that had seen it are killed.
- Its writes take effect at one moment, before its success is reported. Once anybody has seen one of them, every later
  read sees them all.
- No update is lost. If a key that it [depends on] has changed by the commit, it is run
  again.
- One send takes effect at most once, however long a node is paused or a message delayed. No clock is involved.

### Acceptance

Home accepts an invocation by committing its function's version and its arguments (`InvocationLedger`). The function
usually starts before that, so that acceptance shares a log entry with the commit, and so that the call can still be
refused for what it meets. Only the gateway proposes acceptance, once, so a refused send never runs.

| At the gateway, a send is (`PendingSubmission`) | |
|---|---|
| Open | Its attempt runs, and says nothing |
| Proposed | Home accepts it, or it joins an earlier send of its id |
| Withdrawn | It is refused, or it joins an earlier send |

| On its node, the attempt is (`EarlyStart`) | It tells the gateway |
|---|---|
| Provisional: it gives way when a core, a disk, a key or memory is short | To refuse it, if it is still held back after 3 s |
| Admitted: it has run for 0.4 s, and nothing held it back | To accept it after 3 s, or at once if its client waits for less |
| Either, at its commit | To accept it with that |
| Either, at a shard that is down | To refuse it |

A call with rivals for its keys stays provisional for 3.5 s. A gateway that has heard nothing after 4.5 s has the send
accepted and runs it again, or refuses it if that function's calls crowd its own node. An async call is accepted before
it starts, unless its gateway is busy with that function or a shard is down.

#### A function that kills its node

Home allows an accepted invocation five attempts, and its id one run before that. Two of home's holders note that run in
memory (`EarlyRunCounter`), and other sends of the id are then accepted before they run. While calls of the function are
held back, such a send waits for the first, or is refused (`SecondSends`).

The note goes into the log if its send is neither accepted nor refused within 6 s, before the run is hedged or forks, and
if no two holders answer that have held the shard for 12 s. An id needs no note if the gateway has made it, or if its
client says `Prefer: first-send`, as the shipped clients do for the ids that `invoke` makes.

### The commit

Concurrency control is optimistic. `CommitCoordinator` takes the shortest path that the overlay allows, and
`CommitLedger` explains why each is safe.

| The keys that it writes or checks | Log entries |
|---|---|
| None, or only keys in home's shard | 1 |
| One key elsewhere | 3: plan, write and finish. A client that waits is answered after the write (`EarlyAnswers`), and the finish then shares home's next entry |
| Several keys | 3, and 2 for each further shard |

Several keys take a two-phase commit, called a **round**:

1. **Plan.** Home records the keys, provided that every earlier round was aborted.
2. **Stage.** Each shard checks everything that could refuse the write, and stores it as a **row** beside its key.
3. **Decide.** Home commits the round and the outcome. Until then anybody may abort it.
4. **Apply.** Each row becomes a version, and queues its triggers' events. This cannot be refused.
5. **Finish.** Home records the versions, and the client is answered.

To save time, a round of a few keys may be decided by the write of one of them instead. That key's shard then answers
for the round in place of home. A lone blind append does so, and therefore holds no row at a busy log.

Whoever meets a row asks home about its round. A reader skips the row of an open round, and applies that of a committed
one. A writer waits for an open round, and aborts it after a second. Of two rounds that meet, the younger gives way.

A blind writer that a turn holds up shares the gap before the next turn with all others like it (`WriterGap`).
A writer that later rounds keep passing **reserves** its key, which makes those wait or run again.

Calls that update the same key queue at its leader, the oldest first, so that each usually commits at the first try
(`TurnQueue`). So do calls that replace several keys. Age goes by a clock that the nodes share (`RankClock`), and not by
their wall clocks. A call reserves its keys for its turn if it has lost one before, or if the leader's cores are busy.
So it does on a slow shard where the key has blind writers. A turn is extended until its commit ends, unless that waits
for a shard that is down, and is lost after 3 s without a word from its holder. A caller goes ahead without a turn if no
leader answers, or if its requests are shed for 2 s. Safety never depends on a queue or a reservation.

### One entry for the common call

An id that ends in `@` and 16 lower-case hex digits is **routed**: its home is the shard of the objects whose
`BUCKET/KEY` has a SHA-256 that begins with those digits. If an id is routed to the function's output, then acceptance,
write and outcome are one log entry.

```sh
id="$(uuidgen)@$(printf %s thumbs/cat.jpg | sha256sum | cut -c -16)"
```

The gateway, the command line and the client libraries route the ids that they make to the first `output` in the
arguments. The suffix changes no guarantee. Do not route very many ids to one object, since its shard keeps all their
records.

### Recovery and the deadline

If an attempt goes quiet, home's leader finishes a round that has taken effect. Otherwise it aborts the round and starts
another attempt (`RecoveryPolicy`).

A call has [one deadline], which its attempts carry with them. Each node measures how long
shards take for a command (`CommandTimes`). An attempt plans or decides a round only if the commands that must follow
still fit, and a send whose round would not is refused. Home commits a failure when only the time for that is left. A
step waits for its answer while the shard's leader is heard, and for 6 s if the shard is silent.

| From acceptance to outcome | At most |
|---|---|
| Runs, queues, retries and all foreseen commands | 22 s |
| Noticing that the last attempt was lost | 1.5 s |
| An election in the last commands, or their taking longer than expected | 5 s |
| Home's next review, and the gateway's next question | 1.5 s |
| In all | 30 s |

An invocation's age is in home's log, so a change of leader does not reset it.
The deadline is extended if home loses its majority, but not if it is merely slow.

### When a shard is down

A shard without a majority disturbs only the calls that need it. Nodes learn of it from [its holders'
heartbeats], and not from calls that fail.

| The invocation | Then |
|---|---|
| Is not yet accepted | It is refused with 503. If the client named no id, the gateway picks one whose home is up |
| Is accepted, and needs the shard's objects | It runs again if the shard returns in time, and otherwise fails as `timed_out` |
| Is committed, or has sent the write that decides it there | It stays `pending` until the shard returns. If its client may have been answered, a look-up gets 503 instead |
| Has its home there | Its deadline is suspended. Keys with its staged rows get 503, as do listings that cover them |
| Has its round decided by a key there | Keys with its staged rows get 503 likewise |

A shard whose majority needs [a starved node] refuses new calls in the same
way.

### After a revival

A write that is not made in its home's one entry leaves a **receipt** in its key's shard. That is kept as long as a
record, for a trigger at least a day, and after that until its home has answered. A [revived] home first has
every shard stop its earlier rounds and list their receipts. A call that it had lost, or had as unfinished, then ends as
`writes_lost` with the writes that are left, unless the home has its decision and they are all there. A trigger does not
run again for an event of which a write is left. `RevivalLedger` has the argument.

Receipts can be missing if the revived copy is older than they last, or from before the upgrade to this release. The
message of an unfinished call then says that it may have made writes that are not listed. Events from before the revival
[fail] with the same message, and do not run.

### Records from format V37

Release 0.2.0 stored format V37, in which each write took effect at once. A failure that it recorded may list `writes`,
or have the code `version_gone` or `replay_diverged`. An invocation that it left unfinished runs again only if it had
not begun to write. Otherwise it fails with its writes listed, and sending it anew repeats them. A trigger's
`unlisted_writes` and `dropped_failures` also come only from that format.

### Testing it

A deterministic simulator runs the real protocol from `Submitter` on, in virtual time, without Raft or files. `StormSimulationTest` loses
messages and crashes nodes, `OutageSimulationTest` has long outages, `ContentionSimulationTest` has hot keys,
`SlowCommitsSimulationTest` has slow disks, and
`MachineSimulationTest` has reboots and old disks. `SabotagedSimulationTest` shows that they notice deliberate bugs. A
failure prints its seed:

```sh
./driftwood mvn -q -pl invocation -am package -Dtest=StormSimulationTest -Dsimulation.first=SEED -Dsimulation.seeds=1
```

`ExactlyOnceTest` kills or pauses real nodes at each step of a commit.

## Replication

Each shard is a Raft group of three replicas, and the map is one more group. Groups run on [Apache
Ratis], and each replica's state is a RocksDB database. This page explains what Driftwood
adds, above all its protection against old disks. [Operations] has the procedures.

### Writes

Any node takes a command to its group's leader, through a follower if it cannot reach the leader. Commands that arrive
during one commit share the next entry (group commit). A command is saved once a majority has synced it. Otherwise its
caller learns either that it was not applied, or that its outcome is unknown.

Followers elect a new leader one to three seconds after they last heard from the old one, or at once if its port is
closed. Idle groups share their heartbeats. To save CPU, a busy leader spaces its entries and sends them to its second
follower in batches. Followers apply what is committed every 0.4 s, or when a read needs it.

### Reads

Any replica answers a read, after a read index round trip has confirmed the leader's term with a majority. All groups'
waiting reads share that round trip. No clock stands in for it, so no pause can make a read stale.

A leader is replaced at once if its port is closed, or if it has been silent to both followers for half a second (`FastFailover`). Reads that
wait for a silent node then go to another, and commands to its successor. That is an ordinary election, so a wrong guess costs only time.

### Slow disks

Heartbeats never wait for a disk, and election timeouts stretch with the time that syncs take. A follower with a quick
disk replaces a leader whose disk has stalled. A group that needs a slow disk applies backpressure: it admits only what
it can commit in a second, and the rest waits and then gets 503. Commands that end accepted work are always admitted.
Groups that can do without the disk catch up on it one append at a time, so that they leave it to those that cannot.

### Moving a replica

The map says where replicas should be, and each group's leader moves them there. A newcomer starts as a learner. Once it
has the log and the shard's files, it becomes a voter, and the replica that it replaces is removed.

A replica that returns is sent the entries that it missed, [if the log still has them]. Otherwise it is sent
a checkpoint of the leader's state, in a transfer that can resume. The shard takes writes meanwhile.

### Splitting a shard

A shard is a range of a 64-bit hash. Shards split as the cluster grows, so that each node keeps at least 10 replicas. One also splits when it has been over
`cluster.shard_size` or `cluster.shard_rate` for a minute, [within limits]. They never merge. An entry in the log freezes the shard, and gives the upper half of its range to a child on the same nodes.
Each replica makes the child's state from hard links, so no data moves. Writes wait for a fraction of a second, until
the child has a leader. A request that follows a stale map is redirected. `SplitState` explains why this is safe.

### Empty and old disks

Raft assumes that a member never forgets a vote or an acknowledgement. An empty disk has no identity, so it is simply a
new member. But an old copy of a disk cannot know that it is old, so others remember for it:

- Each storage node has up to 18 other storage nodes as **witnesses**. No vote or acknowledgement counts until a write
  quorum of them has recorded how far that node's disk has got. That adds a round trip and a sync to each commit, which
  all of the node's replicas share.
- The machine notes the same progress in its **boot record**, a file in memory that lasts until it reboots.

If anyone remembers more than a starting disk holds, the node **retires** its identity, which fences the old member off.
It joins as a new member, keeps the object files that pass their checksums, and is sent the rest. If only the end of a
log is missing, just that is sent again. `WitnessProtocol` has the argument.

#### A node that keeps running

The witnesses that a rebooted node asks must overlap every write quorum. So the fewer a running node needs, the more a
rebooted one does. Driftwood favours running nodes:

| Storage nodes | Witnesses | A running node needs | A rebooted node can do without |
|---|---|---|---|
| 3 | 2 | 1 | None |
| 4 to 18 | All the others | 2 | 1 |
| 19 or more | 18 | 3 | 2 |

A node stops serving after 4 s without its quorum. The quorum is made smaller where necessary, so that no running node
stops while the nodes that it reaches have a majority of every shard. But two nodes that are cut off from all the others
stop, and so may a node on the small side of a large cluster's partition.

#### Who has to answer

A process that restarts without a reboot asks nobody, since the boot record says whether its disk is current.

After a reboot, so many witnesses must answer that the silent ones cannot be a write quorum. Until then, each replica
serves once all the other voters of its group have answered. A witness that had been silent for 30 s before the reboot
is usually not needed, and one that was itself restored does not count. `DiskRollbackCheck` has the exact rule.

So after a power cut from which two of six nodes do not return, the shards that they held
[wait]. That case [cannot be told from a lost
write].

#### What is not caught

A restored data folder is known to be a copy by its files' inodes and times, or because it is behind `NAME.counter`. A
storage node rewrites that file each second, [outside the folder]. But a restore of the
whole machine looks exactly like a fault that the cluster must survive. It loses a saved write if every node that still
knows of it is silent:

- A machine is resumed from a snapshot of its memory and disk together, which looks like a pause.
- A node and one of its witnesses reboot on images, without their later `NAME.counter`, which looks like a power cut. One
  is enough if that witness has lost its disk, or if the image is of a cluster of one with no other seed.

So keep the data on a file system of its own. Restore one node at a time, with the others running and listed as seeds, and reboot it. Starting it on an empty
folder is always safe. Before restoring every storage node from one backup, stop the other nodes and empty their data
folders, since they remember a later map.

### Bad disks

A damaged or unreadable log or table costs only that replica. It stops serving, and its node's health is `damaged`.
An error may pass, and the other copies may be damaged too, so nothing is given up before a sound copy has been read.
The node keeps trying these:

| If | Then |
|---|---|
| The files can be read again | The replica opens as it is |
| The bad entries are ones that the state already has | They are set aside |
| A leader has checked every byte of its own state | The replica keeps its term and vote, and is sent that state |
| The bad pages are within reach of their parity: all of a manifest, and any run of 12 KiB or a 64th of a table or blob file | They are restored, even on a node that is alone |
| Other holders have the bad entries or rows, though they are damaged elsewhere | The replica is mended from them |
| The log reaches back to before the bad file was written | The state is made again from it |
| Some rows or tables are sound nowhere | The replica serves the others, and stays `behind`. A read or write that needs such a row fails. An object whose bytes are lost can be replaced or deleted |

A node that is alone notes each saved entry with a second sync, and its parity with a third. If its log has lost one that parity cannot restore, that shard stays down. Put the
file back, or [revive] the shard, which gives up the writes from that
entry on. The term and vote, the identity, the ledger and the cached map are each kept twice. Losing both copies of any but the map retires the whole node.

A failed sync stops the node, even if it fails for want of room, since Linux may then call unwritten pages clean. So does a replica that cannot be opened
for want of descriptors, memory or rights. A replica whose disk is full or read-only is closed, and opens again once the
disk takes writes. Each node keeps 8 MiB in `last-ballast` for the few writes without which a shard on a full disk could serve no reads.

## Admission control and overload

A node that has more work than it can do in time sheds load before it accepts it. Invocations get 429 with
`Retry-After`, and S3 requests get 503 `SlowDown`. Accepted work is never shed. `driftwood_refusals_total` counts the
causes.

### One admission point

All clients' work passes the `AdmissionController` of the node where it arrives, so gateways need not coordinate. It
answers at once, by one rule: **a node has no more unfinished work than has lately ended within its horizon.** What it
admits then takes about that long, whether cores, disks or logs are short. The horizon is 0.7 s, so bursts are served in
full, and falls to 0.35 s while the node refuses much or the queue at its cores lasts. Every gateway sees that queue, so they share the cluster evenly.

- **Calls are weighed** by their function's usual CPU time. An idle node is trusted to do a second's work on each core,
  until it falls behind.
- **The flow that sends most is refused first,** because a request does not count the work of flows that send over twice
  as much. There is a **flow** for each function, each [hot object], object reads and object
  writes. A hot object yields to a function that sends up to eight times as much, and gets no more calls while most of its own are overdue.
- **Calls that only wait do not count.** An overdue call counts in full only while functions or messages wait for cores,
  and as a small one while nearly all calls are slow. So an election, a dead shard or a slow disk gets no other call refused.

Once a function's calls are being refused, further ones with the same credentials are judged on the event loop, and
neither routed nor parsed (`RepeatedRefusals`). Such a refusal names no `id` unless its request did.

Memory is a hard limit: a node whose budget for functions is nearly full takes no new work.

Some costs show only while a call runs. A call [starts before it is accepted], so it can still be refused when:

- its first read meets [a busy disk]. An async call is parked for a disk that has stopped, 500 for each core;
- its function needs far more CPU time than usual, or that function's calls are waiting for memory;
- it queues too long for a contended key;
- its commit or its result is large, and many such are waiting (`CommitAdmission`).

### One order of priority

1. **Consensus** bypasses admission, and has its own connections and budget.
2. **Accepted work,** such as retries, is bounded only by its own amount, which for retries is about half of the cores. Cores and disks serve the oldest invocation
   first.
3. **New work** counts accepted work against itself.
4. **Background work** counts all other work, and none counts it. That is triggers, jobs, and calls with
   `Prefer: background`. It starts to compute only on an idle core, and then gets a sixth of any core that a caller wants. One
   that finds none within 3 s is refused, and its event waits on disk.

If a waiting client's call has not ended after 600 ms, its gateway may **hedge** with a second attempt, and the first to
commit wins. A node whose cores have lately had a queue starts none. But if the node to which the gateway sent the call falls silent, it is hedged at once, as a retry.

### Cold nodes and health

A node that starts **only follows**. Its replicas apply what they have missed one at a time, but at once if they lead or their shard lacks another voter (`ReplicaCatchUp`).
Meanwhile it loads the newest modules and finds shards' leaders. Its health is `warming_up`, and it passes on any invocation that comes anyway (`CallForwarder`).

It then runs a few calls, and more as those end in time. It passes on the rest, as any node does with a call that it has no room for, unless a peer has refused one in the last 10 s. Once it runs them all, and has lagged little more than its peers for 2 s,
they send it functions and reads again, and hand its leads back. If all nodes have just started, each refuses what it cannot run.

A node's health is `isolated` while its failure detector suspects a majority of nearly every shard. A node that merely
sheds load stays healthy, since a load balancer that dropped it would overload the others.

### The table of peers

Each node has one table of how long each peer has been silent, and of what it last said of itself (`PeerTable`). Every
reply carries that report. Heartbeats go only to peers that owe an answer or are in trouble, and wait for no thread or
disk, so a busy peer is not silent. After 0.5 s of silence, work that has a choice goes elsewhere. After 1.5 s, or once
its connection fails, no majority counts on the peer.

A shard is down when each holder is silent or says that it has no leader: after 1 s if most are silent, and otherwise
after 5 s. Calls that are slow or fail do not count.

### A node that falls behind its peers

A node reports these states to its peers. Load alone moves no lead, but a node that is starved, has a slow disk or has
just been cut off hands its leads over until it has recovered.

- **A swamped node** is over 100 ms behind, and twice as far as its peers. It is sent no continuations, and is asked
  last for reads.
- **A node with a slow disk** takes 250 ms for small syncs. A shard that needs it [admits less
  data], and refuses new calls if its commands take 5 s. A call that would hold a
  quick shard's key while it waits for such a shard gets 503, and so does one that would queue at its keys
  (`SlowShardGuard`).
- **A starved node** is swamped and gets under 0.4 of a core. It does nothing but consensus, and answers clients
  with 503. A shard that needs it takes no new invocations, but serves those that it has. After `cluster.lost_after` its replicas move away until it
  recovers.

## Placement and memory

This page explains how a node decides where a function runs, and how it shares its cores and memory. Each node decides
alone, from what it has measured. A wrong guess costs time, never a right answer.

### Where a function resumes

A **leg** is what a function does from one effect to the next, counting consecutive reads of one object as one. Each
node learns how much each leg of a function reads and computes, for each file extension. Before a leg that reads, it takes the choice that costs
the least time (`CostBasedPlacement`):

| Choice | It costs |
|---|---|
| Ship the function to a holder | The continuation's bytes on the link, and the wait for a core there |
| Stay, and pull the object | The object's bytes on the link, and the wait for a core here |
| Ship it to another node, which pulls | Both. This is usually a node in a holder's rack, which crosses no uplink |

So a busy cluster keeps thumbnails on the holders, and pulls for work that computes much for each byte, such as a
transcode. A function stays where it is if its continuation is larger than what it will read, or than about 1.5% of a
node's `memory`. A write does not move it: small writes travel with it until the commit, and large ones are uploaded at
once.

For comparison, the setting `placement` can replace this rule. `ship` always goes to a holder, `pull` never moves, and
`route` goes once, to a holder of its first object of 1 MiB or more.

### Hot objects

An object is **hot** once it is opened 20 times a second. Calls that name it in their arguments then form [a flow of
their own]. If its work would take over a quarter of its holders' cores, further nodes
[keep copies] and share it (`HotObjectServers`).

### Cores

A **turn** runs a function until its next effect, so a waiting function holds no thread. Short turns have a queue of
their own. Others run by least slack: the time until their invocation is a second old, less what they are
expected to compute. So long calls start sooner, and a function that visits six nodes does not join the back of six queues (`WorkerPool`).

### Memory

At start-up a node divides its `memory` into budgets that fit even when all are full (`MemoryPlan`). A third is the
JVM's heap. Functions get about 30%.

When their budget runs low, parked continuations spill to disk, and a function that wants more memory waits. If no
waiter could ever fit, the oldest evicts the youngest, which is run again later. Size nodes for your largest function:

| A node's `memory` | One function may use | Preparing a module may use |
|---|---|---|
| 512 MiB | About a quarter of it | 44 MiB, enough for a few KiB of code |
| 1 GiB | 200 MiB | 230 MiB, just enough for `thumbnail` |
| 2 GiB | 512 MiB | 650 MiB |
| 3 GiB | 512 MiB | 1,080 MiB, enough for 64 MiB of code |

A module that needs more is refused with 400. If the memory is merely in use, the deployment waits for up to five
minutes. Functions that write files of over 48 MiB need nodes of 2 GiB.

Unsaved files and the results of tasks count four times. A parent with a large heap waits on disk while its tasks run. A call that needs
more than its node can give one function fails as `memory_limit`, and its message has both sizes.

### Shared computing

With `reuse = on`, calls of one function share their computing for as long as they have looked at the same inputs
(`PrefixSharing`). One call runs until just before it looks at something in which the others differ, and each of them
resumes a copy of its continuation. So callers who want the same thumbnail under different names share everything until
`thumbnail` reads `output`.

A later call first checks that the objects still have the same versions, so shared work is never stale. Each call makes
its own writes under its own grants, and its reply says `"reused": true`. Nothing is shared after a look at the time, at
randomness or at a listing, nor a state of over 768 KiB.

## The object store

This page says what the store guarantees and how it works. [The HTTP API] says how to use it.

### What you can rely on

- **Each key is linearizable.** Its version rises with every write or delete, though not always by one, and is never
  used twice. While its shard is full, a delete of an absent key writes nothing and has no version.
- **Saved means a majority.** Success is sent only after a majority of the key's holders has synced the bytes and the
  version.
- **A write applies at most once,** and an error says whether it may still apply. An upload that breaks off changes
  nothing.
- **No read returns a damaged byte.** Each 16 KiB has a checksum. If it fails, another holder serves the read, and the
  file is repaired.
- **A replaced or deleted version stays readable** for `store.keep_replaced` by whoever had opened it.
- **No write to a deleted bucket applies,** so a new bucket never shows an older one's objects.

### How it works

Each shard's log orders the versions of its keys. Content of up to 256 KiB travels in the log. Anything larger is an
immutable file, which a majority syncs before the log names it:

```
client ──body──▶ any node ──▶ spool on its disk ──▶ holder A  check, sync ─┐
                                                ├─▶ holder B  check, sync ─┴─▶ commit ──▶ success
                                                └─▶ holder C  (slow: nobody waits; it finishes or fetches later)
```

So even a compute node needs disk space for the uploads that it takes.

An object is a chain of extents. An append adds one, and completing a multipart upload links its parts, so neither
copies anything. Small appends stay in the shard's database, so rewrite an object with a put now and then if it grows to
gigabytes that way.

Opening an object asks its shard for the current version. A version never changes, so its bytes may then come from any
copy.

### Hot objects

A node that reads a remote file repeatedly keeps a copy, within `store.cache`, until it has been idle for two minutes.
Nodes fetch such copies from one another, so a viral object crosses each uplink about once. Copies are of versions, so
an overwrite is seen at once. Concurrent look-ups or writes of one key through one node share their messages to its
leader. Beyond 1,000 look-ups a second from over 16 nodes, a few other nodes combine them (`LookUpRelays`). That adds
about 6 ms, and each answer still comes from a query that began after its caller did.

### The disk

Files are read with `O_DIRECT` into the node's own cache (`BufferPool`), and calls that wait for one object at the
same time share a read. Reads that miss it queue in each disk's
`DiskScheduler`.

- **Consensus comes first.** The disk is given only about 30 ms of reads and 150 ms of uploads at a time, so a log's
  sync never waits long.
- **Older work comes next,** and repair and scrubbing come last. They alone get no client refused.
- **Work that would be late is refused.** A call that is not yet accepted gets 429 if the queue would delay its bytes
  past 600 ms. A download gets 503 `SlowDown` before it begins.
- **A slow disk loses its reads** to the other holders.

### What it does by itself

| When | What happens |
|---|---|
| A node returns | It fetches the files that it missed |
| A node is lost | Its shards are repaired on other nodes, within `store.repair_rate`, and more slowly when links or disks are busy |
| A move stalls, or its target fills | The replica goes to another node |
| Always | Files and tables are scrubbed at `store.scrub_rate`, and damage is repaired from other holders |
| A version is replaced | Its files go after `store.keep_replaced`, and no sooner than `store.upload_life` after their upload began |
| An object is deleted | It is kept for `store.keep_deleted`, so that [the delete can be undone] |
| A holder has less than a sixteenth of its disks (at most 64 GiB each) beyond the reserve, not counting uploads under way and cached copies | The oldest deleted objects go, until it has that much again. A larger PUT or copy gets 507 and counts as stored, if that can make room: send it again after a quarter of an hour |
| Small objects or records are collected | Compaction frees their space within minutes, unless it is a small part of the shard |
| A shard leaves a node | The node deletes its files once the new holders confirm that they have them |

Ages are measured on each shard's own clock, which advances through its log, so no jump of a wall clock expires
anything.

If one block is damaged on every holder, reads of it fail and the holders log it. Overwrite or delete that object. If it is a small content that is put often,
such puts may be refused for 30 s, until one brings the bytes again.

### Reading and measuring it

Start with `ObjectMachine`, and then `RetryingCommit`, `ReplicatedUpload`, `StagedCommits` and `ReplicaFileRepair`.
`RowKeys` and `ChecksummedBlobFormat` draw the formats.

`./driftwood bench store` measures reads, failover, uploads and idle CPU. `./driftwood bench share` gives one node what
it would hold among 600, and compares it with an empty one.

## The catalog

Buckets, keys, triggers, presets and the names of functions are small, seldom change, and are needed by every request.
So every node keeps a whole copy of this **catalog** in memory. Checking a key or resolving a name costs no message, and
depends on no single shard.

### How it stays current

The map's group is the catalog's primary, and 24 mirrors of it are spread over the shards. A node answers from its copy
while it holds a read lease of 2 s. It renews the lease at the primary or at any 8 mirrors, and in a large cluster
through a tree of nodes.

A change commits at the primary and at 17 mirrors, so every later renewal finds it. If it replaces or removes something,
it then waits for the earlier leases to run out. That is why a revocation or a redeployment takes a little over 2 s, and
why no node uses the old entry once it has returned. `Catalog` has the argument.

After a [revival] of the map's group, the catalog is what that group and
the mirrors still have. `CatalogRecovery` decides that once, and it replaces whatever any node remembers.

A function's code is stored on two shards instead, and can be fetched while any one of their holders runs.

### What an outage does

| What still has a majority | Calls, keys and buckets | Changes |
|---|---|---|
| The map's group, and over two thirds of the shards | Work | Work |
| The map's group, and fewer shards | Work | A deployment gets 503. Others get 504 and may take effect, so repeat them later |
| A third of the shards, but not the map's group | Work | 503 |
| Neither | 503 | 503 |

In the last case `driftwood_catalog_unreachable` is 1. The owner can then still ask for outcomes, and usually read and
write single objects. With fewer than eight storage nodes, two dead ones can hold up changes.

## What grows in a node, and what bounds it

The fifth promise is that memory stays bounded. Whatever grows with load draws on a budget, which is [a share of the
node's memory], or has a fixed size. A change that adds something that grows must give it a bound.
[The journal] has an inventory by class.

| What | Its bound |
|---|---|
| Functions, their stacks, overlays and shared results | The functions' budget. Parked functions then spill to disk |
| Results on their way to a commit or a client | The functions' budget. Large ones are committed 4 MiB at a time |
| Loaded modules | An eighth of the heap or 64 MiB, and 512 modules |
| Preparing and compiling | The compilers' budget, and a queue of fixed length |
| Uploads, reads ahead and listings | The store's budget. Clients' uploads leave a part of it to functions' writes |
| Connections, handshakes and unread replies | A budget for each. A connection that makes no progress gives way |
| Peers' requests | A budget for each class of traffic, which gives backpressure |
| RocksDB's caches and write buffers | One budget for all replicas |
| Profiles, heat, statistics and spans | A fixed number of entries |
| Threads | Bounded pools, and one virtual thread for each connection, call or attempt |
| Sockets | [Usually four for each peer], and at most eight. They are closed after an idle minute |
| Notes on shards' leaders and their speed | 4,096 shards |
| A replica's rows and files, and so its repair | `cluster.shard_size` |
| Replicas | No split for size or load takes a node beyond 256. Each beyond 24 takes 3 MiB from the cache of objects |
| Objects, records, events and notices on disk | [The disk reserve] |
| Replaced versions, abandoned uploads and caches | Their [settings] |
| A replica's log | 8,192 entries or 16 MiB. For an absent member, 131,072 entries, or the larger of 256 MiB and twice the state |

Two things have no bound:

- A node keeps a few small files for each group that it has held, and 64 KiB for each disk that it has witnessed,
  because a backup of any age may turn up.
- Objects have no quotas. A key that may write can fill the disks down to the reserve.

### Checking it

```sh
./driftwood bench soak --json results/soak.json
```

For an hour, three nodes serve calls while functions, buckets and keys come and go. The run fails if a node's memory,
threads, descriptors, mappings or data folder grow by more than 10% from its middle third to its last. Runs of under
half an hour usually fail, because caches are still filling. No run of a day has been made.

## Glossary

These words have a meaning of their own in Driftwood's documents, code, metrics and errors.

| Word | Meaning |
|---|---|
| Attempt | One run of an invocation, over any number of nodes. It may be lost at any moment |
| Budget | A share of a node's memory, from which work reserves bytes before it allocates them |
| Catalog | The list of buckets, keys, functions, triggers and presets, which every node caches |
| Continuation | The rest of a paused function, as a value that can be sent to another node |
| Effect | What a function asks of the platform, such as opening, reading or writing an object |
| Flow | The requests that admission control limits together, such as one function's calls |
| Function | A deployed WebAssembly program |
| Gateway | The node that took a client's request |
| Grant | A prefix that a function may read or write |
| Holder | A node with a replica of an object's shard |
| Home | The shard that keeps an invocation's record |
| Invocation, or call | One request to run a function, named by an id. Once **accepted**, it is certain to end |
| Key | An object's name within its bucket, or a client's [credentials]. An invocation's id is also its idempotency key |
| Map | The record of the cluster's nodes and of where each shard is |
| Outcome | An invocation's committed result or failure |
| Owner | Whoever has the credentials in the nodes' configuration |
| Overlay | An attempt's uncommitted writes, which only it sees |
| Receipt | A shard's note that an invocation has written there, for a home that comes to be revived |
| Rendition | A function's cached output for one version of an object |
| Revive | To restart a shard from its last copy after it has lost its majority for good |
| Round | One try at committing an invocation's writes |
| Send | One HTTP request for an invocation. A resend has the same id |
| Settled | The state in which every shard has all its replicas and a leader, and none is moving |
| Shard | A range of hashed names, and the Raft group that stores it |
| Witness | A node that remembers how far another's disk had got, so that an old copy is detected |

## The promises, and how they are checked

This page says what Driftwood guarantees under faults, and how to check that yourself.

### The five promises

1. **An answer.** An accepted invocation ends in one committed result or a definite failure, never silence. Once a
   majority of replicas is reachable, this happens within 30 seconds.
2. **Majority.** A write counts as saved only when a majority of the object's replicas has synced it. The client sees
   success only after that.
3. **Once.** Crashes and retries never apply a function's write twice.
4. **Fresh.** A function reads its own earlier writes. Its reads are never older than the object's version when it
   started.
5. **Bounded.** Under overload or partition, new work may be refused or delayed with an explicit error. Memory stays
   bounded rather than crashing nodes.

[Architecture] says why each holds. Backups, jobs and the other features have
[promises of their own].

### Where the promises stop

The first promise is not kept in three cases, although a majority is reachable:

- Two storage nodes that are cut off from all the others stop, because each [needs two
  witnesses].
- A machine that has rebooted [waits for its witnesses].
- A majority that needs a starved node, two slow disks or a node that has just restarted on busy cores may be too slow.

Saved writes can be lost if two of a shard's three disks are, or after a restore that cannot be detected.
[Limits] has the reasons, and [known issues] has the open bugs.

### Running a campaign

A **campaign** starts real nodes, injects faults under load, records what every client sent and got back, and checks
that history. The checker knows only these documents and the public API.

```sh
./driftwood chaos                          # five minutes, a new seed, every kind of fault
./driftwood chaos --seed 7 --minutes 20    # a seed repeats the arrivals and the faults
./driftwood chaos --faults churn --traffic throngs --rate 300
./driftwood chaos outage --minutes 2       # lose each rack, a shard and the map
./driftwood chaos grow                     # from 6 nodes to 60
```

It exits with 1 if a promise was broken. Its folder keeps `history.jsonl`, `faults.jsonl`, the nodes' logs, and
`timeline.txt`, which explains each violation. Give it about eight idle cores, since an overloaded host fails the checks
of time. Cuts, power loss and caps on memory and CPU need root, and are left out without it.

### The checks

| Check | It requires that |
|---|---|
| SAVED | Every read has its version's bytes, and in the end every holder serves every saved write |
| ONCE | No write applies twice, and none that was refused or belongs to a failure applies |
| ATOMIC | An invocation's writes appear together, and a failure has none |
| LINEARIZABLE | All operations on one key fit a single order, and no version is used twice |
| FRESH | A function sees its own writes, and all writes and deployments that returned before it was sent |
| ONE_OUTCOME | An id has one request and one outcome, whoever asks |
| RIGHT_RESULT | Outputs equal the native build's, and every failure has a cause |
| TRIGGERED, JOB_ONCE, NOTIFIED | Triggers and jobs act exactly once unless a delete comes first, and every notice arrives under one id |
| ALIKE | A group's replicas have the same entries and rows, and the voters that the map names |
| REPLICATED | In the end every object has three holders in three racks |
| ANSWER | An accepted invocation ends within 30 unbroken seconds in which its shards have a majority |
| ISOLATED | From 10 s into a fault, 99% of the calls whose shards have a majority are answered within 1 s. A refusal counts as late |
| EXPLICIT | Every status is one that the API allows, no running node drops a connection or admits a revoked key, and small object requests end within 12 s |
| BOUNDED | No node dies by itself, logs an error or keeps growing, and the cluster settles within 150 s of a fault |
| PROGRESS | 99.9% of the valid, accepted invocations whose shards stay healthy succeed, and half of all requests do |

The checker works out which shards had a majority from the faults and the map, so a node cannot excuse itself. Starved
nodes and slow disks count as reachable. A restarted node has 10 s to listen and 20 s to be ready. The two waits for
witnesses are excused, and reported. So are calls to keys that a dead home blocks, and calls on saturated cores in the
minute after a restart.

### The load

Clients arrive in random bursts, and do not wait for one another. They resend, hang up and race each other. `--traffic`
chooses what they do:

| Load | It has |
|---|---|
| `mixed` | Scripted functions (`functions/chaos/probe.c`), shipped functions, puts, deletes, gets and listings |
| `races`, the default | Also races over multipart uploads, locks and the deletion of buckets |
| `throngs` | Crowds that share one key, one invocation or one computation |
| `transfers` | Large and stalling uploads and downloads, and revoked keys |
| `hot_key`, `viral` | Half of all calls on one object |
| `routed` | [Routed ids] and forks |
| `accounts` | Transfers between accounts whose sum must not change |
| `triggers`, `jobs` | Triggers, or jobs and notices |

### The faults

They come alone, and two or three at once. Each node has its own ext4 file system, so a power loss really drops unsynced
writes.

| On | `--faults` |
|---|---|
| Processes | `kill`, `kill_leader_after_write`, `terminate`, `pause`, `long_pause_after_write`, `long_absence`, `churn`, `kill_all`, `join_and_drain` |
| The network | `cut_leader`, `cut_rack`, `cut_one_way`, `cut_partly`, `cut_flapping`, `cut_in_halves`, `cut_map_majority` |
| Disks | `power_loss`, `power_loss_everywhere`, `nearly_full_disk`, `full_disk`, `slow_disk`, `stalled_disk` |
| Data | `empty_disk`, `old_disk`, `flipped_objects`, `flipped_logs`, `forgetful_majority`, `split` |
| Several | `cut_leader_during_move`, `election_on_full_disk`, `two_slow_disks`, `oldest_disk`, `forgotten_moment`, `restart_without_some`, `power_loss_without_some`, `memory_pressure` |
| Only when named | `starve`, `starve_mildly`, `forgotten_write` |

By default, a seed under 10,000 leaves out the row "Several" and uses `mixed`, so that the journal's seeds can be
repeated.

`chaos outage` ages a cluster, and then makes faults that outlast every timeout. `--lose` takes `rack`, `each_rack`,
`shard`, `map`, `slow_disk` or `stalled_disk`, and `--by` takes `kill`, `cut`, `pause` or `power_loss`.

### On separate machines

Recording and checking also work against any cluster, while you make the faults:

```sh
./driftwood chaos record cluster.json --minutes 10 --dir run    # end the faults before the load ends
./driftwood chaos check run
```

`cluster.json` needs the `token`, and each node's `name`, `role`, `rack` and `url`. Write one line for each fault to
`run/faults.jsonl`, with the impaired nodes and the recording machine's times:

```json
{"start": 1799076731.2, "end": 1799076749.8, "kind": "power loss", "nodes": ["s3", "s4"]}
```

After a restart, add the times `listening` and `ready`, and after a lost disk `repaired`. `"sustained": true` reports a
fault separately. A `kind` that begins with `power`, `cut`, `starve` or `slow_disk` is judged as that fault. The
recorder cannot see a node die by itself, so check the supervisors.

### Other tests

`scripts/sabotage.sh` shows that the checker can fail. It breaks the nodes on purpose, for example by skipping the sync,
and expects a campaign or a test to notice each time. The suite also has short campaigns, a [deterministic
simulator], and tests of what campaigns leave out, such as TLS, renditions and revival. [The
journal] has the checker's exact rules, the test for each smaller
promise, and earlier results.

## What each feature promises

These hold beside [the five promises], under the same faults. Each row can be checked from outside, and the
linked page has the details.

| | [Backup and restore] |
|---|---|
| B1 | A backup has every write that was saved before it began, or a later state of that key, and each object is whole |
| B2 | It has buckets' settings, versions, delete markers, functions, keys, presets and triggers, and no secret |
| B3 | A backup or restore that failed, or was made in parts, is completed by running it again |
| B4 | A restore puts back all that is sound, names the rest, and exits with 1. Later backups replace bad files
| B5 | Restored objects keep their bytes, metadata, tags, ETags and dates, and versions keep their order |
| B6 | No trigger fires and nothing expires during a restore, and it refuses a bucket that is in use. With `--prefix` it writes only absent keys, and replaces no write |
| B7 | With the old `auth.secret_key`, keys, their triggers and signed URLs go on working |

| | [Versions] and [`undelete`] |
|---|---|
| V1 | Versions and delete markers behave as in S3, also for functions' writes |
| V2 | An old version stays until a lifecycle rule or a key with `--delete-versions` removes it. Reading it takes `--read-versions` |
| V3 | `undelete` gives a prefix its objects of that time, and destroys nothing. With `--dry-run` it changes nothing |
| V4 | Without versioning, `undelete` puts back what was deleted in the last day, unless disks were short of room. S3 sees none of it until then |

| | [Upgrades] |
|---|---|
| U1 | Every release opens all that an earlier one stored, even if a node is killed during its upgrade |
| U2 | During a rolling upgrade the cluster serves, and any node can go back until `upgrade finish` |
| U3 | `upgrade finish` changes nothing unless every node answers and runs the new release |

| | [Jobs] and [notices] |
|---|---|
| J1 | An object that existed before a job began gets one invocation, and one that was created afterwards gets none |
| J2 | Starting a job again changes nothing. A job has only the rights of the key that started it |
| J3 | A notice is committed with its outcome, and posted at least once, always with the same `webhook-id` |
| J4 | A dead receiver delays no invocation and no other receiver, and its notices are kept |
| J5 | Only listed hosts are called, and a key sees only its own notices and secret |

| | [Pictures that are decoded once] |
|---|---|
| D1 | A result does not depend on whether its intermediate was cached, and never shows an earlier version of its source |
| D2 | `direct`, PNG outputs, a high `quality`, and sources that are JPEGs, small, animated, raw, transparent or full of text use no intermediate |

| | [Playback] |
|---|---|
| H1 | A clip that `preview` reads plays as HLS, with no gap in its sound between segments or sizes |
| H2 | A playlist's links have its key and its expiry |
| H3 | Once a clip is replaced, its old links get 404 |

| | [Several disks] |
|---|---|
| M1 | A node outlives a further disk that fails, turns read-only or is silent for 30 s, and fetches its files from other holders |
| M2 | A folder that returns is used again, and adding or removing one loses nothing that another holder has |

## The lab: a cluster on one host

`./driftwood up` starts real nodes, one process each, and returns once they serve with the shipped functions deployed.
A later `up` keeps those that you have replaced or deleted.
The nodes run until `./driftwood down`. Every command takes `--dir D`, so several clusters can run side by side. The default
is `$DRIFTWOOD_DIR`, or `.driftwood` in the checkout.

```
./driftwood up                                  # 3 storage nodes and 1 compute node; needs no rights
./driftwood put photos/cat.jpg cat.jpg
./driftwood invoke thumbnail --trace '{"source": "photos/cat.jpg", "output": "photos/small.jpg", "max_side": 320}'
./driftwood get photos/small.jpg > small.jpg
./driftwood down
```

`deploy`, `undeploy`, `functions`, `invocation`, `status` and `drain` do the rest, and each has `--help` and `--json`.
They reach a cluster elsewhere with `--url`. They use the token in `$DRIFTWOOD_TOKEN`, or else a local cluster's owner's.

### Starting

| Flag of `up` | What it does | Needs root |
|---|---|---|
| `--storage N`, `--compute N` | Nodes, named `s0`, `s1`, and `c0`, `c1` | |
| `--racks N` | Racks, named `r0`, `r1`, filled in turn. By default one a storage node, up to 6 | |
| `--cores N` | Pins each node to N of the cores that `up` may use. When those run out, nodes share, and use `lab/crowded.options` | |
| `--memory 3g` | Caps each node with a cgroup, page cache included, and tells the node its size | yes |
| `--uplink 250mbit` | Puts each node in a network namespace, and each rack behind an uplink of that speed each way | yes |
| `--placement`, `--engine`, `--reuse`, `--set NAME=VALUE` | Settings for every node. One that a node would not take is refused before anything starts | |

A folder keeps its nodes, data and keys from one `up` to the next. The other flags hold only for the run that names
them. On a running cluster, `up` starts the nodes that are down, heals cuts, and adds nodes if asked for more. It
restarts the cluster only if the other flags differ. To start afresh, delete the whole folder: `up` founds a cluster
only in a folder that it has made, so nodes whose `data` alone is gone [wait for the old
cluster].

`D/cluster.json` has the token, the S3 keys, and each node's `url`, `pid`, `data_dir` and `state`. A stopped node's
`pid` is stale, so signal nodes with `lab`. A node's output is in `D/NAME/node.log`.

### Faults

| Command | What it does |
|---|---|
| `lab kill\|pause\|resume NODE...` | SIGKILL, SIGSTOP, SIGCONT |
| `lab start NODE...` | Starts it on whatever its data folder now holds, and returns once it listens |
| `lab cut NODE\|RACK...` | Silently drops packets between these and the rest. `--from` and `--except` choose the rest, and `--one-way outbound\|inbound` the direction |
| `lab heal` | Ends all cuts |
| `lab uplink RATE` | Changes every uplink |
| `lab links` | The bytes that the kernel counted on each uplink |
| `lab disk NODE 5m\|full` | Caps the node's disk at so many bytes a second. Cached reads and unsynced writes are not slowed |

The last five need root. Cuts work with or without `--uplink`. A node's `url` is never shaped or cut.

`down` removes only what its cluster made: the namespaces, link, nftables table and cgroups whose names begin with its
id, such as `dw5e3a`. It also does so after `up` or any node has crashed. Run it before deleting the folder.

### Limits

- Linux only, and at most 250 nodes. Each has two addresses of its own in `127.0.0.0/8`, so nothing can leave the host.
- Uplinks honour the DSCP marks on the nodes' packets: consensus goes first, then continuations, then bulk transfers. A
  real switch does so only if it is set to.
- The network has speed limits, queues and cuts, but no added delay. One-way cuts drop packets, so a TCP connection
  across one soon stalls both ways.
- All nodes share one disk and one page cache, and killing a process loses no unsynced write.
- Whole clusters are tested only on cgroups version 1. On version 2 the lab turns the `memory` and `io` controllers on
  in the groups above its own, and leaves them on.

## Measuring goodput

```
sudo ./driftwood bench media --json media.json              # the reference lab
./driftwood bench media --short --unshaped --uncapped       # a few minutes, and no rights
```

**Goodput** is correct, committed invocations a second, at the highest open-loop rate at which 99% are on time. *On
time* is within 1 s of the moment when the request was meant to be sent, or within three times the native codec's CPU
time for it if that is more. A refusal is never on time. Result reuse is off. The objects come **from disk**: they are evicted
from the page cache twice a second, unless `--page-cache` is given. [Benchmarks] has the figures.

### The reference lab

Every part of it is a flag: see `./driftwood bench media --help`.

- 10 storage and 2 compute nodes, each with 2 cores and 3 GiB, in 6 racks behind uplinks of 250 Mbit/s. The load comes
  from the remaining cores, so it takes a host with more than 24. On a smaller one, nodes and load share, and the report
  says so.
- 400 objects made from a new seed, log-normal with a median of 6 MiB. They need 13 GB of disk while it runs.
- A node may cache 2% of the corpus, since a real one is vast: half in memory, and half as copies on its disk.
- Poisson arrivals, Zipf 0.9: 70% thumbnails, and 10% each of clip previews, audio transcodes and contact sheets of six
  photos. Each function holds 16 to 256 KiB of incompressible state, and writes an object of its own.

### The mix of phones

The mix above asks for the cheap case of each function, and never changes, so that figures compare. `--mix phones` asks for
what a photo and clip platform would. Everything else is the same, and every output is checked in the same way.

| Share | Job |
|---|---|
| 60% | A thumbnail of a JPEG, at 160, 320, 640, 1,024 or 2,048 pixels, all equally often |
| 20% | The same of a HEIC: 12 megapixels of Display P3 in 48 tiles, half of them stored sideways |
| 10% | A preview at one of five random times in a clip of 1080p with a keyframe each second. Half the clips are H.264, and half HEVC |
| 5% | Ten seconds of AAC to Opus or MP3 |
| 5% | A contact sheet of six photos of either kind |

### The real mix

`--mix real` has the same jobs, on generated files that [match real phones'] in what decides their cost.

| Files | Shape |
|---|---|
| JPEGs | 12 megapixels, at 1.3 to 3.3 bits a pixel |
| HEICs | 0.3 to 1.3 bits a pixel, with wavefronts, scaling lists and a changing QP |
| Clips | 55% are H.264 without B-frames at 22 Mbit/s, and the rest HEVC in 10-bit HLG, some at 60 frames a second. A tenth are 4K, at twice to four times the rate |

### The method

1. Every distinct request runs natively, on the nodes' cores, all busy at once. That gives the right outputs, the time limits, and the **native limit**: the cores over the mix's mean CPU time.
2. The cluster warms up until throughput stops rising and the JIT compilers take under 2% of its CPU, or for `--warm-up`. Nodes of two cores need two minutes or more.
3. **Saturated throughput** is that of a closed loop with three clients a core, less its first fifth. A refused call is sent again, so that shedding cannot lighten the mix.
4. Short open-loop probes bisect below it. If all hold, they climb by 5%, at most four times.
5. The best rate runs again for `--measure`, and is lowered until it holds. Only that run gives the goodput, since the best of several probes is partly luck.

Every output is read back and compared with the native build's. A wrong output, a valid request that is blamed on its function, or a node that died makes the command exit with 1.

### Rows

`--rows` chooses among these. **Guest CPU** is the `cpu_micros` of a call's reply.

| Row | Figure |
|---|---|
| `guest` | Thumbnails' guest CPU over the native build's, at saturation |
| `outside` | A call's other CPU, the kernel's and periodic work included. Also its requests between nodes, context switches, page faults and MiB from disk |
| `platform` | The same by `perf`, which adds the host calls, faults and copies that guest CPU hides. It needs root and `linux-perf` |
| `quiet` | The median of wait over guest CPU, at 8% of the native limit |
| `goodput`, `sustained` | Goodput, and a rate that holds for five minutes |
| `first` | A function's first call on a node, over a warm one |
| `kill` | At 80% of goodput, the leader of the most popular photo's shard is killed for 20 s. Clients resend to the next node, and wait from their first send |
| `once` | No goodput, since `intermediates` is on and photos are decoded once. Each call's size is up to a tenth under the mix's, and 3% of calls are the first for their objects. It fails if two calls shared a result |

### The report

`--json` writes these, and the conditions and every run.

| Key | What it is |
|---|---|
| `goodput`, `saturated_throughput`, `native_limit` | Invocations a second, for all cores. Goodput is 0 if no rate held |
| `stolen_share` | What a hypervisor took of the nodes' cores. Distrust more than a few percent |
| `steady_after_warm_up` | Whether the nodes had stopped speeding up |
| `findings`, `call_cost` | Each row's figure and aim, and the counts of `outside` |
| `wrong`, `refused`, `failed`, `unsettled` | Counts over all runs, overloaded ones included. Unsettled is `pending`, `unknown` or no reply |
| `page_cache` | `warm` if a call read under 64 KiB from disk |
| `lag_ms` | How late the load itself was sent |

### Against another version

```
git worktree add ../older 9bf91d57
sudo ./driftwood bench media --seed 7 --corpus /var/tmp/corpus --checkout ../older
sudo ./driftwood bench media --seed 7 --corpus /var/tmp/corpus --checkout .
```

The objects, load and checks are this checkout's. The nodes, functions and native codecs, and so the time limits, are the other's. Run the two in turn, at least three times.

### Against sharp

`bench peers` puts [sharp] on every machine of the lab, and nginx on those of the storage nodes. It and Driftwood take turns at a mix's thumbnails,
saturated, behind a balancer that picks the least busy node. Nothing is evicted from the page cache. The worst round is the figure.

- Each original is on the same three machines for both. sharp opens it in place or pulls it, from its own rack if it can. It shares concurrent pulls, and has the same cache allowance.
- It shrinks on load, with one thread a request, at Driftwood's JPEG settings. Each output must look like ours.
- **It has no exactly-once protocol.** It stores one copy without a sync, carries no live state, and has no memory cap. Driftwood is paused while it runs.
- sharp as npm ships it cannot read HEIC, so it starts Debian's `vips thumbnail` for those, which does not convert their colours.

### A cluster elsewhere

```
DRIFTWOOD_TOKEN=... ./driftwood bench media --url http://a:7400,http://b:7400 --cluster-cores 16
```

Its nodes need `reuse = off`. This deploys the shipped functions there, and leaves objects in the buckets `media` and `media-outputs`. The native
codecs are timed on the host that runs the command, so the ratio is fair only if its cores are like the cluster's.

## Known issues

These bugs are open. Each has a test that shows it, which runs with the others and is marked `ExpectedToFail`. What cannot be mended is
under [limits].

- **Calls that contend for the same keys can be accepted and then fail.** Calls that read and write one key, or are told an append's version and size, [take turns] at it.
  A call with rivals [is usually accepted only with its commit], but one that has run for 3 s is accepted before it queues, and so is an async one before their queue has shown.
  If more of those come than the key can serve, or its commits take a second, [some fail as `conflict`]. None has written anything, so send it again under a new id. Use `dw_append_blind` for a shared log.
  Calls also fail if they [compute for long at a hot key], as on cold nodes, while the clients of an outage [keep the cores full], or if blind writers [spoil several turns] just as a shard turns slow.
- **Two storage nodes that are left alone stop serving.** In a cluster of four or more, shards that have their majority on those two answer 503, because a node
  [needs two witnesses]. A node that joined just as they were cut off is not yet one. Bring another node back, or run `driftwood trust`. Serving there
  [would lose saved writes] in a cluster that starts after a power cut without one node.
- **After a reboot, a majority can have to wait for nodes that are down.** A rebooted machine cannot know that its disk is not an old copy, and serving [could lose saved writes].
  Start those nodes, or [end the wait].
- **A node that outlives a restore stops the shards that moved or split since.** [Every node adopts its later map], and those shards answer 503. Nothing is lost. Run `revive` without names.
- **Restoring two holders of a shard stops it until it is revived.** Each restored node [retires], even if the shard has not changed since.
  `revive` then loses nothing that the third holder has. If all three have retired, it takes the newest of their copies. Restore one node at a time, and wait until the cluster is settled.
- **Two slow disks under heavy writes can delay outcomes past 30 s.** Failing an invocation whose write may have been sent takes two commits, and a long election leaves no time for them.
  If the leader stalls while a slow disk has the longest log, the shard needs [two elections].
  A round that is decided just as its commits begin to take 6 s [is late too]. Nothing is lost. Replace a slow disk before a second one joins it.
- **Triggers wait while their shard's commands take 5 s.** Such a shard [takes no new invocations], since it could not end them in time. No event is lost, and they go on
  once the disks are quicker. Replace a slow disk before a second one joins it.
- **Calls can be accepted and then time out while commits take 5 s.** In a simulation of calls that write three keys, [half of those that are accepted] fail.
  Nothing is lost, and none that fails has written anything, so replace the slow disks and send it again under a new id.
- **A surge on a hot object that cannot spread queues for seconds.** While only its three holders can run them, its calls [wait about 2 s among 12 modelled gateways, and 11 s among 100].
  Nothing is lost and other calls stay on time, so send the surge through fewer gateways, and leave [`store.cache`] on so that it can spread.
- **Calls queue too long in a flood or a sudden slowdown.** In a model they [wait nearly 0.4 s in a flood], where the aim is 0.3 s, and up to 9 s when all nodes slow down tenfold, where it is 3 s.
  Nothing is lost, so let clients wait for the outcome, and add nodes if the load lasts.
- **Starved or cold nodes can delay outcomes past 30 s.** Failing a call whose write may have been sent [takes two commands]. They do not fit on a node with under 0.08 of a core,
  or after a restart on cores so busy that the first election takes most of the time. A cluster that restarts into its load [is slow for a minute or more],
  and on full cores [some accepted calls then time out]. Nothing is lost. Give each node a core, and raise the load gradually.
- **A home that is down blocks the keys of its commits.** If a shard loses its majority while it decides a commit of several keys, those keys get 503 in healthy shards too, since
  [only it knows the decision]. Nothing is lost. Bring one of its holders back.
- **Reads wait for the commit of a program that has listed.** If it holds a lock, readers of the keys that it writes [wait for its decision], for at most 3 s. No answer is wrong.
- **A shard takes no writes while a holder that it needs is sent its state.** That takes a lost disk or a long absence, and then a second holder that fails.
  Counting the receiver's vote earlier [would stop the shard if its sender died]. Bring the other holder back, or wait for the transfer.
- **Calls can be late while a shard's lead moves.** Writes wait for the successor's election. A leader hands over only once the voters have shown that they are quick, but one that turns slow
  just then [can still make it take seconds]. So can voters that stay slow while a node is stopped, starved or drained. Drain a node while the load is low.
- **Calls that share keys can be late during an outage.** When the shard returns, the calls that have waited for it all queue for their keys at once, and are served first. So in simulated outages
  [about one in 1,000] of the calls that need no dead shard takes more than 5 s. Most of those are sent just before the return, and others meet a chance burst. Nothing is lost. Spread the writes over more keys.
- **Five kills of the process that runs it fail an invocation.** That [looks just like a function that kills its nodes],
  so it ends as `too_many_attempts`, having written nothing. Send it again under a new id.
- **A long copy is silent unless its client is an AWS SDK.** A copy, or a completion that has to read its parts for their checksums, [keeps only those waiting], since another client might take an early 200 for success.
  Any other can give up first, as can one behind a proxy that speaks HTTP/1.0, and any client where versioning is enabled. On slow links or disks, raise its timeout for reading.
- **A full disk that has missed many writes cannot settle one that is in doubt.** It [keeps room for 8 MiB of them]. Beyond that, a shard that needs it after an election may
  answer reads with 503 until there is room, or the third holder returns. Reads also wait for room if another program [takes each freed byte within milliseconds].
- **Keys and new calls are refused when most of the cluster is gone.** That [is so] even for a
  healthy shard, since [the key may have been revoked].
- **A fork of many tasks with a very large heap can fail for lack of memory.** A heap of over a third of a node's memory for functions [is copied for each task].
  If that would take too long, the call gets `memory_limit`, having written nothing, and is told how much memory would do. Fork fewer tasks, or raise `memory`.
- **A burst that runs short of memory only after it is accepted can time out.** A node [holds calls back] only once one of them has had to wait for memory.
  Those that were accepted by then [take turns], and the last may run out of time. None that fails has written anything. Send it again under a new id, and fewer at once.

## The methods

Those with a cluster take the flags of `bench media`, and most need root. Every output is checked. A miss is a result: a wrong answer or a dead node fails the command.
Each run is made once, so repeat it before trusting a few percent. **Capacity** is goodput, which is searched for unless `--capacity` gives it. `--json FILE` keeps every run, with plots beside it.

### `bench codecs`

It needs no cluster. It times each job's guest code in turn with the native build, another checkout's modules (`--against`), and the fastest of sharp, vips and ffmpeg on one thread (`--peers`).
The last two are those on the `PATH`, so put current builds there. Each time is the least of `--rounds`. Outputs but AVIF must be the native build's. PSNR and SSIM are against ffmpeg's lossless Lanczos.

`bench pictures` compares your photos' thumbnails with sharp's, and finds the largest step in cost between sizes 2.4% apart. `bench frames` compares `preview` with ffmpeg at the last frame before a keyframe.

### `bench viral`

Reuse is on. Each surge meets warm code, and a version that no node has cached. A node may cache 61 MiB. A surge that misses at `--rate` runs again at 85% of what the cluster managed.

| Row | What is run |
|---|---|
| `identical`, `outputs` | One thumbnail of a 12 MiB photo, written to one object, or to one for each call. Both count from their second second |
| `ranges` | Checksums of different 1 MiB ranges of one 60 MiB object |
| `crops` | 128 crops of one photo, which share no work, at 1.5 times the rate at which crops of all photos saturate |
| `beside` | Each again, with the ordinary mix at 30% of capacity, which counts from the first second |
| `overwrite` | The photo is overwritten and its busiest holder killed. Later calls must see the new one |

### `bench overload`

| Row | What is run |
|---|---|
| `flood` | Ten times the capacity for twice `--measure`, judged by its worst 10 s, and then 60% for 20 s |
| `disk` | 60% of capacity, from disk, with one disk capped at 5 MiB/s |
| `disks` | Thumbnails of equally popular photos at twice the capacity, with every disk at 10 MiB/s. A result that may have come from a cache does not count |
| `async` | The same calls with `Prefer: respond-async`. Each that was accepted must have succeeded 29.5 s later |
| `downloads` | The same photos over S3, beside thumbnails. Each must be refused, or be whole within 12 s |
| `kill` | As in [`bench media`] |
| `restart` | Every node is killed and started. Once all listen, 80% of capacity is sent for 60 s, whatever their health |

### `bench age`

Each part has a new cluster, and the first four run at two sizes. `--only` chooses among them.

| Part | What it does |
|---|---|
| `outputs` | One node fills one shard with outputs of 10 KB, restarts, and deletes them. The kernel counts the bytes written |
| `catchup` | One of three nodes is away while 200 outputs a second are written. Then it loses its disk, and is killed five times while it is refilled. Its link counts the bytes |
| `repair` | One of twelve nodes loses its disk, which is replaced at once in one cluster and not in another. A repair lasts until the lost disk holds no replica |
| `receiver` | One of three nodes loses its files and fetches them again, beside small puts. The first tenth is not timed |
| `files` | One node restarts on `--files` tiny files, and on a tenth as many, and then idles |
| `load` | The reference mix runs in turns on a node with `--outputs` outputs and on an empty one: at saturation, and at 60% of that for the p99 |
| `disks` | One node serves photos from one disk and from four, each throttled to 50 MiB/s |

### The others

| Command | What is run |
|---|---|
| `bench placement` | `adaptive` before and after `ship`, `pull` and `route`, on the same nodes, whose caches carry over. It gives saturated throughput and bytes across racks at each of `--rates` |
| `bench parked` | Nodes have 1 GiB, and their reads stall for 15 s. Meanwhile `--calls` checksums with 256 KiB of live state arrive, and one in 400 more with 200 MiB. Each is looked up 29.5 s later |
| `bench jobs` | A [job] over as many photos as the cluster can shrink in `--measure`, which takes about 6 GiB of disk for each second. It is timed from a tenth to seven tenths of the way, and runs again beside callers at half of saturation |
| `bench calls` | The CPU, wait, requests and switches of a trivial call with a routed id and with a plain one, of a put of 10 KB and of its GET, each at `--rate` a node |
| `bench shards` | The CPU of a call, a put, a `stat`, a page, a walk and a scan, with 12 shards and with 120, with and without [an index]. Its idle node holds no shard |
