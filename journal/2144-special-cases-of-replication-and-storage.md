# 2144. Special cases of replication and storage

> Decision, [testing](areas/testing.md). Special cases of replication and storage.

These are the exact rules, thresholds and earlier measurements of the storage layers.
They moved here when [the manual was shortened](2140-a-short-manual.md), and describe commit 95771f2f.

## From `replication.md`

### Writes

Any node takes a command to its group's leader. Commands that arrive while one entry is being committed share the next.
A command is saved once a majority has synced its entry. If the caller does not hear that, it hears one of two things:

| Failure | Meaning |
|---|---|
| Not applied | The command reached no log, and never will |
| Outcome unknown | It may have reached a log. It may be applied already, later or never |

A command is never sent twice after a doubt. A leader that is silent for 2.5 s counts as a doubt, so nothing waits long
on one that is paused or cut off. Followers elect another one to three seconds after they last heard from it, or at once
if its port is closed.

A group takes no writes while its lead is handed over. So the successor and a majority first show that they can sync and reach their witnesses within half a second (`LeaderTransferPrecheck`).
A leader that is drained waits up to 20 s for that. One that is stopping, damaged, swamped, starved, flapping or out of room does not wait.

A node that cannot reach a leader, though its followers can, has [one of them relay](121-a-follower-relays.md) its commands.

A node that hears from nobody for half a second takes its link to be [flapping](93-a-flapping-node-steps-aside.md). Until the link has held for 15 s, it
hands over its leads and takes none back, and its peers send functions and reads elsewhere if they can.

The leader and one follower commit an entry. The other follower is sent it just afterwards, or after 25 ms without a commit, and the two then change places.

A busy node spends time to save CPU. A write is saved by a majority either way.

| While | The groups that it leads |
|---|---|
| Messages wait for a thread for more than 0.25 ms | Leave 64 times that wait between their entries if they have several writers, and at most 75 ms |
| Functions wait for a core for more than 10 ms | Let the entries that end an invocation, or accept one that has long been running, share rounds of witnesses, half that wait apart and at most 50 ms. A client's write, a commit of several steps and a function that holds a key's turn start a round at once |
| Either | Send the second follower its entries in batches, at most 0.4 s late, unless a read needs them. Both followers apply their entries only that often |

Groups with nothing to say share their heartbeats: a node sends each peer one pulse that stands for all of them. After 3 s
of quiet a group gets one only every 1.6 s, which adds up to 1.2 s to replacing a leader that has fallen silent. A pulse
only moves timers. A follower that is not exactly where its leader thinks gets a heartbeat of its own.

### Slow disks

A commit waits for one sync of the log and up to two of a witness. Nothing that keeps a group alive waits for either.

| What | How |
|---|---|
| Heartbeats | While an append waits for a disk or a witness, the leader sends pulses beside it. They touch no disk, so neither end takes the wait for silence |
| The witnesses' lease | While rounds are late it is renewed from the witnesses' memory. A disk falls silent only once its last confirmed round began 16 s ago |
| Votes and acknowledgements | Each counts once it is synced and witnessed, however late that is |
| Elections | A candidate waits five of the syncs that its majority needs, on top of a timeout that doubles with each failed election, and at most 30 s. A voter waits three of its own before it stands |
| A leader that has stalled | A follower with a quick disk replaces it after a second. One with a slow disk does so once the leader's sync has taken 4 s more than two of its own |
| New data | A group that needs a slow disk admits what it has been measured to commit in a second, and at least 16 KiB or one command. The rest waits, and then gets 503. Commands that end accepted work are always admitted |
| Catching up | A slow follower is sent what it syncs in a second, or in a quarter of one if its group has a quick majority without it |
| Tables and files | A slow disk's tables are flushed only when their logs have grown long. Files go to it in steps |

With two of three disks slow and the third node paused, every shard has to elect a leader on slow disks. **The slowest disk at which all of them took writes again within 30 s is one of 1.5 s a sync.**
That was [measured](1556-liveness-does-not-wait-for-disks.md) with three nodes on four shared cores, and 48 clients that each wrote one key:

| A sync takes | Every key was written after |
|---|---|
| 1 s | 13 s, in [four later runs](1863-a-restart-and-an-election-wait-for-fewer-syncs.md) |
| 1.5 s | 26 s, in one run |
| 2 s | 50 s, in one run |

### Reads

Any replica answers, after one round trip that confirms the leader's term with a majority. A node has one such call under way to each
peer, and the reads of all groups that were waiting when it began share it. No clock stands in for that round trip, so a pause of any length cannot make a read stale. A voter counts in it only while
its witnesses vouch for it, or if the others who take part are a write quorum of them.

The rows that queries have read last are kept in memory until they are written (`RowCache`). A query that needs no others is answered on its caller's thread.

### Moving a replica

The map says where replicas should be, and each group's leader gets them there. A newcomer first listens. When it has the
log and the store says that it holds the shard's files, one change makes it a fourth voter, and the next removes the replica
that it replaces. That replica deletes itself only when the group itself confirms that it is out. If the leader dies on the
way, the others elect a new one, including those that had not heard of the change. A voter that has been declared lost is removed
just before the promotion instead, if the two that are left are up to date, so that they never depend on the newcomer. If it is only silent, the
group needs all of the other three for the few entries between the two changes. If the newcomer falls silent while the group has no
voter to spare, it is dropped until it answers again, so that uploads need only the voters.

A change whose newcomer makes no progress for 5 s fails, and is planned again. A replica always goes by the last configuration in its
log, however late or often a message arrives. That is checked before it stands, leads, votes or confirms a read, and a node stops itself if it
does not hold. Each state also keeps a digest of its entries, and a follower whose digest differs from its leader's
stops its node.

### Catching up

A log keeps about 8,000 entries or 16 MiB behind the last flush of its state. While a member lacks earlier entries and has not been declared lost, every replica keeps those too,
within wider bounds, so a node that returns is sent only what it missed, whoever leads by then. A disk with less than twice its reserve free keeps nothing for a silent member.

A newcomer, or a replica that missed more, is sent the files of a checkpoint of its leader's state. The leader checks each file first, and names it by its SHA-256. The receiver keeps what has arrived for ten minutes, also
across a restart, and is sent only the bytes that it lacks. Replicas do not share their files, so another leader begins with its own. The shard takes writes meanwhile, unless it needs that very replica for a majority.

### Splitting a shard

A shard is a range of a 64-bit hash. Once shards of its width would give the storage nodes fewer than ten replicas each,
its leader splits it. So all shards double at the same size of cluster, and every node ends up with 10 to 20 equal
replicas. A leader splits one shard every 2 s at most, and none that is moving, has a silent holder, has a holder with 24
replicas, or whose disks lack room for half of its table again, above their reserve. `POST /v1/objects/BUCKET/KEY/split` splits one by hand. Balancing counts replicas and not their widths, so do that
for a few hot shards only. Shards never merge.

1. An entry in the shard's log **freezes** it, and gives the upper half of its hashes to a child on the same three nodes.
2. Each replica makes the child's first state from its own, with hard links. No byte crosses the network, and no object's
   file moves, because files are named by their key's hash.
3. The child elects a leader and commits an entry. Then another entry **thaws** the parent.
4. The parent's leader tells the map, which then moves the two like any others.

Writes to that shard wait from 1 to 3, which is 0.2 to 0.4 s on idle nodes, even with 1.5 million records, and so do reads of the upper half. Any majority of the shard can finish a split. A
replica that slept through it is sent the child's state, and votes meanwhile. Until the child is whole it keeps its old copy, from which the child could be revived. Every request carries its key's hash, and a shard
that has given that hash away redirects it, so nothing waits for the map. `state/SplitState` opens with why this is safe.

Each half starts with the whole table: versions and their floor, remembered writes, marks and invocation records. It drops
the other half's unfinished invocations at once, its objects within seconds, and its ended invocations when they expire.

`./driftwood chaos grow` took a cluster with 10,000 files from 6 nodes to 60 in 141 s, six at a time, under 40 clients a
second and with six crashes. Its 24 shards became 384. Every node ended with 19 or 20 replicas, 6 or 7 leaders and 452 to 572
of the files, every promise was kept, and no accepted invocation took over 3.5 s.

### Empty and old disks

Raft assumes that a member never forgets a vote or an acknowledgement. An empty disk has no identity, so it is simply a
new member. An old copy of a disk cannot know that it is old, so its machine and other nodes remember for it.

- Each storage node's disk has **witnesses**: all the other nodes that hold shards, or 18 of them. **No vote or acknowledgement counts until a write quorum of
  them has synced it.** Telling them is a **round**, which all of the node's replicas share. It goes to the quickest write quorum. The others hear of a round
  every 4 s, and of any that is not confirmed within 0.1 s. A node that is cut off from its witnesses reaches them through a peer.
- Each round is first noted in the machine's **boot record**, a file in memory that lasts until it reboots. It is in the runtime directory that systemd gives it, or else in
  `/dev/shm/driftwood-UID`. Where it is missing or cannot be written, as in a new container, every start counts as a reboot.
- Once a second a round also raises a counter on the disk. A node falls silent if no write quorum has answered it for 4 s, or its disks have stalled.
- If anyone remembers more than a starting disk holds, the node **retires**: it becomes a new member with the same name, keeps the object
  files that pass their checksums, and is sent everything else. If only the end of a log is missing, that replica is sent it again, and until then supports no candidate who lacks it.
- A group's only voter applies an entry, and tells a newcomer that it is committed, only once its witnesses have heard of it.

`WitnessProtocol` opens with why this is safe. It [costs a round trip and a sync](151-a-recent-copy-passed-across-a-reboot.md) at the leader and at one follower for every commit.
An acknowledgement of entries that are committed already counts towards nothing, so it waits for no round.

#### A node that keeps running

Whatever lets a running node do with fewer witnesses makes a starting node need more. [Running nodes come first](92-running-nodes-come-first.md).

| Storage nodes | Witnesses | A running node needs | A rebooted node can do without |
|---|---|---|---|
| 3 | 2 | 1 | None |
| 4 to 18 | All the others | Any 2 | 1 |
| 19 or more | 18 | Any 3 | 2 |

**No fault silences a node that kept running, while the nodes that it can reach have a majority of every shard.** That holds whatever came
before. Where it takes a smaller write quorum than the table's, the node uses that: with four storage nodes in three racks, the two that are alone in their racks need only one witness.

**Nor does any other fault that leaves it a write quorum.** With up to 18 storage nodes, every side of a cut runs if it has three of them, and so do any
three that survive. What remains is an **island of two**. In a larger cluster a node stops if fewer than three of its 18 witnesses are on its side. A random
cut into halves does that to fewer than one node in a thousand, and a side with only a quarter of the nodes loses about one in seven.

A witness that has been silent for 30 s is marked as absent, unless the first guarantee needs it, so that a long outage does not hold up reboots. It counts again
as soon as it returns, but only one member of a write quorum may be marked so. The mark goes a few seconds later, which is also when a node that joins begins to count.
Both need a round that reaches the present write quorum, and not the map's majority.
A node that is paused or cut off while replicas move cannot follow them, and is in the same position as one that was down, until it has changed its witnesses.
That takes about a second after its return if a write quorum of the old ones answers, and otherwise waits for them. And a node
can fall silent while syncs take over 4 s on its own disk and on its witnesses' at once.

Compute nodes neither have witnesses nor are witnesses, so they may all be switched off at any time.

#### Who has to answer

**If the machine has not rebooted, nobody.** Its boot record says exactly whether the disk is current, and the node then needs only what a running one needs. If a
copy of the disk has been started on another machine meanwhile, the witnesses refuse its first round, and it retires. A disk that the record shows to be old
never serves. It retires once other nodes answer, and if every disk of the cluster was put back, they all wait for an operator's word.

**After a reboot,** so many witnesses that those who stay silent cannot be a write quorum. Until then **each replica goes on by itself once all the other voters of its
group have answered.** It then votes only in later terms than theirs, and for no log that lacks an entry which they have, or are known to have had. Witnesses that the map has declared lost are excused if all the others
answer, and so do all of the node's peers: a peer that is lost may only be cut off, with the one copy of a write. It is excused once its disk has been replaced, unless the node's own folder is a copy. A witness whose own folder is a copy counts for no more than a lost one, until the node has told it everything again, or it has been cleared and the node's folder is no copy. If the lost ones are a write quorum, the nodes that it would choose now are asked as well. An answer counts only for
the member that gave it: an empty disk at a witness's address shows that the witness is lost, and nothing more. A disk that has no witnesses, because
its cluster had one node, must hear from every address in `cluster.seeds`, whether or not its machine has rebooted. If there is no other, and its folder is a copy that
the machine does not remember, it waits for a member's call or an operator's word. A copy is told by the inode and the times of the file `ledger`.

If one of its peers is silent, or it is a group's only voter, the node then waits 4 to 6 s more, except in groups whose voters have all answered. Its disk may be a copy of one that
still runs, and that one could confirm reads with the silent peer until its lease ends. This takes the two machines' clocks to run at the same rate, within 5%.

So a killed process can come back whatever else is down. A machine can reboot while a rack is down, if it ran for the first 30 s of that outage and its other
witnesses answer. With ten racks or more, it can at any time, and the cluster starts after a power cut without a whole rack.

These cases wait, though a majority of some shard may be up, because they [cannot be told from a lost
write](158-what-cannot-be-told-apart.md):

| Case | It ends when |
|---|---|
| A machine reboots, more of its witnesses are down than the table allows, and so is another holder of the shard. That is so after a power cut from which two of six nodes, or one rack of three, do not return | Enough of them return |
| A running node is left with less than a write quorum. Some shard then has no majority on its side | Enough of them return |

Status, health, the console and an alert all show such a wait, and one command ends it. Where no
client can reach the cluster, create the file `members/NAME-DISK/trust-this-disk` instead, whose path the node's log gives. The node deletes it.

#### What is not caught

No copy is too recent to be caught, and no write relies on a clock or a firewall. What is left [cannot be told](158-what-cannot-be-told-apart.md) from a history in
which the cluster must serve. In both cases a write is lost only if every node that still knows of it is silent:

- A machine is resumed from a snapshot of its memory and its disk together. To the others it has merely been paused. No vote or acknowledgement of its counts without
  a new round, and a witness that knows better refuses that, however long the machine was cut off first. But a write quorum that missed its first run confirms it, and reads need no round.
  A machine that stood still, clock and all, while a copy of its disk was started elsewhere is such a snapshot.
- A node and one of its witnesses, or a cluster of one, reboot on images of their file systems, or the node does while that witness has lost its disk. That is what a power cut at the time of the images looks like. Copied files are caught,
  unless they are written over the old ones and not given their old times.

Witnesses that were declared lost may return, and know nothing of what they missed. So [no round does without them](55-lost-witnesses-may-return.md): a write quorum
must be told whatever the map says. Only an operator's word excuses them, and those disks must then stay away.

Restoring several nodes from backups at once [makes each of them retire](402-two-restored-holders-need-a-revival.md), and a shard that loses two replicas so stays
unavailable until it is revived. Their state is kept in `retired/`, from which a shard that has lost all three is revived.
Before restoring every storage node from one backup, stop the other nodes and empty their data folders. They remember a future that is then undone, and
the shards that split or moved in it stay down until `revive` is run.

### Bad disks

Every table file is checked in the background, at `store.scrub_rate`. A damaged log or table costs [only that replica](56-damage-costs-one-replica.md). It answers no more reads, and
hands over if it leads. Once a sound replica leads, it is emptied and sent that one's log or state. It keeps its term and its vote, and
supports no candidate whose log is shorter than its own was. Its old files stay in `groups/N/damaged/`.

- If the damage is found while the replica is being opened, it supports nobody until it has been sent the state. With another
  voter lost at the same time, that shard stays down. Wait until the other shards are repaired, stop the node, and
  revive the shard, naming both.
- A damaged term or vote retires the whole node. A log that has silently become shorter does not.

Only proof counts as damage: a checksum that fails, files that do not fit together, or a table that is gone or cannot be read.
A failed sync stops the node. Linux keeps the pages that it could not write and calls them clean, so a node that starts drops its open log segments, its
witness records and its unfinished uploads from the page cache before it reads them. The node also stops for a replica that cannot be opened or read for any other reason, such as want of descriptors,
memory or rights, since that says nothing against its files.

A full disk refuses writes and goes on serving reads, on room that each node keeps in reserve for a new leader's first entry. A term and
a vote are saved in place, twice, and need no room. If the disk refuses a replica's write all the same, for want of space, inodes or quota or because it is
read-only, that replica is closed. It neither stands nor votes, and is opened again by itself once the disk takes writes. A leader whose disk is full hands over if another replica has room.
A replica without room for a first entry does not stand, and a leader that full disks keep from committing its first entry serves reads if no earlier write is in doubt. A node whose disk refuses
its ledger tries again every second, and a witness whose disk refuses a record does not answer.

## From `store.md`

### What you can rely on

- **Each key is linearizable.** Its version rises with every applied write, a delete included, and is never used twice.
  A new key usually starts at 1, but starts higher once its shard has forgotten deleted keys.
- **Saved means a majority.** Success is sent only after a majority of the key's holders has synced both the bytes and
  the version that names them.
- **A write applies at most once.** The node that took it sends it again through leader changes, under one id.
- **An error says what happened.** Without a majority it comes within 10 s, and says either that the write was not
  applied and never will be, or that it may still apply. Time spent waiting for the client does not count. A body
  of over 4 MiB gets a second back for each 64 KiB that a majority takes, and a shorter one 2 s for each MiB beyond the second. Beyond 8 MiB the 10 s start
  again with each chunk, and whenever the disks of a majority have checked or synced more of the file, or of one that is ahead of it. Checking the file adds 1 s for each 100 MiB. A download that has begun is broken off by the same
  rule if its shard falls silent. Holders that are slow but in touch get 30 s for each MiB, if the download is of over 4 MiB.
- **An upload that breaks off changes nothing.** One that pauses, even while every holder is replaced, still succeeds.
- **No read returns a damaged byte.** Files have a checksum for each 16 KiB, which is checked on every read. If it
  fails, that read is served from another holder and the file is repaired.
- **A replaced or deleted version stays readable** for at least `store.keep_replaced` (10 minutes) by whoever opened it.
- **A listing shows every write that was saved before it began.** It is not a snapshot across keys.
- **An invocation's writes take effect at one moment.** Once a read or a listing has shown one of them, every one that begins later shows them all.

An object has at most 5 GiB, and a key at most 1,024 bytes.

### How it works

Keys hash to shards, and each shard is a log on three holders. The log orders versions. Content of up to 256 KiB rides in
the log, or only up to 64 KiB while the node that takes it is short of memory for uploads. Anything larger is an immutable file:

```
client ──body──▶ any node ──▶ spool on its disk ──▶ holder A  check, sync ─┐
                                                ├─▶ holder B  check, sync ─┴─▶ commit(file, roster) ──▶ success
                                                └─▶ holder C  (slow: nobody waits; it finishes or fetches later)
```

The node that takes an upload therefore uses disk room for it, even a compute node. It reads the body at most 4 MiB
ahead of the majority, and uses at most 1 MiB of memory however large the body is. If its own disk is full it spools in memory
instead, and answers 507 only when its uploads outgrow their budget, about 7% of `memory`.

An object is a chain of extents, and an append adds one, so it costs the same at any size. Appends of up to 256 KiB stay
in the shard's database for good: an object that grows to gigabytes that way is better rewritten with a put now and then.

The parts of a multipart upload are objects of the system's, with the hash of their target. Completing it makes their files the target's extents, in one
command of that shard, and copies nothing.

The database keeps each value of 1 KiB or more in a blob file, which compactions do not rewrite. So a small object is written
twice on each holder, however old the shard is: to the log, and there.

Opening an object asks its shard. Reading the opened version asks nobody: a holder reads its own disk, and any other
node pulls from a holder, preferring those that answer, then its own rack, then those that are quick.

Listings ask every shard, unless their bucket has an index. Completing a multipart upload needs none.

### Changing several keys together

An invocation commits its writes in a *round*, which its home decides. The round first stages a *row* on each key: the
version that it expects there, and the write if it has one. Everything that can refuse a write is judged then: the version, the bucket, the size,
the room and the files. Once the home has committed the round, each row is applied, which makes the version and queues its trigger events.
That cannot be refused. Rows are kept by key, so they follow a split, and their files are repaired, moved and kept like a version's.
Changes that are all in the home's shard, and a single change anywhere, are applied at once and need no row.

Whoever meets a row asks the round's home:

| The round is | A read or a listing | A write, or the deletion of the bucket |
|---|---|---|
| Open | Shows the version beside the row, without waiting | Waits, and aborts the round after 1 s. Of two rounds, the younger gives way at once |
| Committed | Applies the row, and looks again | The same |
| Aborted or finished | Looks again | Drops the row, and goes on |
| At a home that does not answer | 503 | 503, and is not applied |

So a home that is down blocks the keys of its commits in flight, and the pages of a listing that cover them. A key without a row asks nobody.

**Rows share a key** only if they all merely check it, or are all blind appends, up to 256 of them. Blind appends from invocations that overlap
land in any order, which may differ from key to key. A put or a delete that meets them *reserves* the key, so that further appends wait for it, for at most 3 s.

**Rivals take turns** (`TurnQueue`). Those who mean to read a key and then write it queue in its leader's memory, the oldest invocation first, so that each usually commits at the first try.
So do those who replace several keys, at the least of them. Nobody queues while holding another key's turn: unless it is next, it gives that back first.
A turn ends with the key's next version, after a second without progress, or after 3 s. A run that has lost a key in its own turn also reserves it, and a rival's update of a reserved key
conflicts at once. No commit relies on a turn or a reservation.

**Appends share a turn** (`AppendLine`). A function that appends is told at once the version and size that it will make if those before it commit. The leader
proposes their writes in that order, many to an entry. Each checks the version and the size, so if one never comes, those behind it are run again.

**An output never goes back in time.** A version that a function puts or deletes remembers which versions the function had read. A shard holds back a write
that was made from an earlier version of one of those keys. Its writer then looks its own inputs up again. If one has changed, the function is run again, and if none
has, the write goes ahead, so no revival or restore can freeze an output. A version with more than 256 inputs lists none, and every function's write over it is checked in that way.

### Deleting a bucket

Buckets are listed in the catalog. Deleting one takes a little over two seconds, and needs a majority of every shard, though not at once.
It marks the bucket as closing, has every shard refuse the writes that were admitted before the mark, and waits for the rounds that have rows in it. It
deletes the bucket if no shard then has an object of it. `Buckets` has the argument.

- **No write to a deleted bucket applies,** however long it was under way, and even through a node that cannot read the catalog.
  So a new bucket never shows an older one's objects, not even if a revival has lost their deletes: an object from before a revival is
  checked against the catalog, and is collected if that [proves that its bucket was deleted](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md). One whose bucket's creation was lost is [moved to a bucket of its own](1548-an-object-belongs-to-its-buckets-id.md). A write that spans both the deletion and the new bucket's creation gets 503.
- **A refused deletion changes nothing,** and a crash of the deleting node leaves the bucket whole or gone.
- **Writes wait for a closing bucket,** for up to a second, and then open it again. That needs the map's group, so without it they get 503.
- **A name is free once no node believes in the old bucket.** Creating it sooner waits two seconds.

### Hot objects

A node that pulls fetches up to 4 MiB ahead of its reader, so that computing and the network overlap. Readers that want
the same 256 KiB at the same time share one fetch, even with `store.cache` at 0.

When a file is read on a node again, the node keeps a copy on its disk, within `store.cache` and only in place of colder
ones. The copy fills as it is read, each chunk once. A file of a hot object
is copied whole and in order, in place of files that were as hot a few seconds ago. A file larger
than `store.cache` is never copied. Nodes that copy the same file fetch from one another, within their
rack if they can, so a viral object crosses each uplink about once and its holders serve only a few nodes. A copy that
has been idle for two minutes is deleted. Copies are of versions, which never change, so an overwrite is seen at once.
Objects of up to 256 KiB are not copied: each open brings their first 64 KiB with it, and a node remembers the rest for 30 s.

A node has one look-up and one proposal under way for a key. Callers who arrive meanwhile share the next, up to 128 writes
at a time, so a popular key costs its leader a few messages for each node, however many ask. When a node puts the same content of 1 to 64 KiB again and again, under any keys, each
shard is sent it once more and keeps it once. After that only its SHA-256 is sent. Larger content is always sent.

### The disk

Files are read with `O_DIRECT`, past the kernel's page cache, into the node's `BufferPool`. That has the memory which compilers are not
using: about a tenth of a node of 3 GiB, and at least 8 MiB, plus 4 MiB for each further disk. What was read stays there, within `store.read_cache`, and what was read twice
outlasts what was read once. A function waits for its bytes without a core, and then checks and copies them in one pass.

Every read that misses the pool waits in a `DiskScheduler`, and not at the disk. Each of a node's disks has its own.
Nothing records which disk has a file: the file ranks them by a hash, and is written to the first with room and looked for in that order (`DiskSet`).

- **Consensus comes first.** The disk gets as many reads as it serves in 30 ms, from two to eight and at most 4 MiB, so a log's sync or a
  table's read never queues behind many of them. A read has 256 KiB on a slow disk, and up to 2 MiB on a quick one.
- **Older work comes next.** Reads are served in the order in which their invocations or requests began, so accepted work goes ahead of
  new work. Repair and scrubbing queue as if they had begun 2 s later, within `store.repair_rate` and `store.scrub_rate`.
- **A function books its reads at once.** At its first miss, all that it is forecast to read of the object, up to 32 MiB or half of the pool, joins the queue.
  Readers of the same bytes share one read.
- **There is one signal,** `DiskLoad`: the time that the queue will take, and the disk's rate over its last eight reads, averaged over the node's disks. Every reply between nodes
  carries it, and placement adds it to the price of a holder.
- **A call that would be late is refused** with 429, if it has not been accepted yet, the queue is over 100 ms, and its bytes would not
  arrive within 600 ms of its beginning. Bytes that would take longer than that even at an idle disk are also refused for a second after the disk has
  turned away others that would not. A pull is judged by the last reply of the holder that it would ask. Calls with `Prefer: respond-async` are accepted before they read, so their gateways shed them
  by the part of the queue that exceeds those 600 ms.
- **A download books its first 8 MiB** by the same rule, with 500 ms to read them. It waits up to 5 s for that, and then gets 503 `SlowDown`. One of up to 4 MiB
  is read whole before it begins, so it comes whole or gets 503. A longer one that has begun waits 30 s for each MiB. Copies and uploads are not refused for a busy disk.
- **No read or upload waits for a disk beyond its deadline.** A read that finds its own node's disk stalled turns to another holder within a second or two.
  That covers finding the version and opening its file. A cached copy that the disk does not take within 3 s is done without.
- **An accepted function waits for a stalled disk,** whether it reads its own node's or pulls from another's, for as long as its invocation has time.
  It holds no buffer meanwhile. A node with 500 such reads for each core takes no more work, as if it were short of memory, since they all fall due at once.
- **Uploads cannot hold up a log.** A disk is given only as many bytes of files to sync as it writes in 150 ms, once it has taken longer than that
  (`SyncByteLimiter`). It may have turned slow unnoticed, so it also gets only half of what it wrote in the last second, from 512 KiB to 16 MiB. A larger file then goes in steps, short files go first, and repairs last. An upload of up to 8 MiB whose turn has not come after 5 s
  is dropped, and its uploader sends it again while it has time.
- **A slow disk loses its reads.** A holder whose disk is three times slower than another holder's, and 100 ms slower for 4 MiB, pulls
  from that one, and is asked last by others. The verdict fades by half every 3 s, so the disk is tried again after some 10 s.
  Meanwhile it makes no cached copies, and drops those that leave its pool.

### What it does by itself

| When | What happens |
|---|---|
| A node returns | It fetches the files that it missed, and no others. It then checks that it still has the rest, about 50 a second for each shard |
| A node joins a shard | It reuses the files on its disk that pass their checksums and fetches the rest. Only then may it vote. After a restart it goes on where it was |
| A node is lost | Each of its shards repairs itself on another node that is above its reserve. That fetches many files at once, from both holders, within `store.repair_rate`. It slows down whenever its chunks queue for over 15 ms anywhere on their way |
| A newcomer falls below its reserve, or takes nothing in for a minute | Its moves are called off, and go to another node. One that stalled is tried again after two minutes, and keeps a repair that nobody else can take |
| Always | Files are scrubbed at `store.scrub_rate`. A bad one is rebuilt from its own sound blocks and other holders' |
| Always | Tables and blob files, which hold the keys and the small objects, are scrubbed at that rate too. A damaged one is replaced by its leader's |
| A version has been replaced for `store.keep_replaced` | It is forgotten. Its files go once `store.upload_life` has passed since their upload began |
| Small objects or invocation records have been forgotten | Their space comes back within two minutes of the last of them, plus the time to rewrite the shard at 32 MiB/s for the node, or at full speed if the disk is short of room, unless it is under 5% of the shard. While more keep going, it comes back once it is a tenth of the shard if they are the oldest, and a third if they are scattered |
| A staged row is 5 to 10 s old | The shard's leader asks its home, and applies or drops it unless its round is still open |
| An upload never commits | Its chunks go after a few minutes of silence, or its finished file after `store.upload_life` |
| A shard has left a node for `store.keep_replaced` | Once the shard confirms that, the node offers it each file. The voters read their copies and fetch the blocks that they lack, and the file is deleted when they have all that is sound in it |
| A disk has less free than `store.disk_reserve` | It takes no more files. Writes succeed while a majority has room, and get 507 otherwise. Reads and deletes go on: see full disks |
| Half of that reserve is gone too | Its shards store even small values as files, which can go round it |
| A sync fails | The node stops |

Ages are measured on each shard's own clock, which its leader moves through the log. It stands still while the shard
has no majority, and no jump of a wall clock moves it.

If the same block of a file is damaged on every holder, reads of that block fail and the holders log it. A newcomer takes the rest
of the file. It waits for the word of a silent holder, which may have the block, until that one is declared lost. If it returns
later, it is asked for the block before it deletes its files. A holder also looks for the block again whenever a read or
a scrub meets it, at most every ten seconds, and rewrites its file only to gain a block. Otherwise overwrite or delete the object.

### Metrics

All begin with `driftwood_store_`.

| Metric | Meaning |
|---|---|
| `read_bytes_total{from}` | Bytes of files read for this node's own requests: from `here`, a cached `copy` or a `peer` |
| `pulled_bytes_total`, `served_bytes_total` | Bytes that this node pulled from others, and they from it |
| `cached_bytes` | The size of the files that it keeps copies of |
| `disk_read_bytes_total` | Bytes of files read from its disk, for requests, repair and scrubbing |
| `disk_wait_seconds` | How long 4 MiB that are not in memory would take to read, queueing included |
| `refused_reads_total` | Reads that a disk was too busy to serve in time, for which a call was refused |
| `blocked_keys` | Keys of the shards that this node leads, with a row of over 5 s whose home does not answer |
| `failed_disks` | Disks of `store.disks` that are out of service |
| `wanted_files` | Files that this node knows it lacks. It should fall back to 0 |
| `repaired_files_total`, `repaired_bytes_total` | Files rebuilt here, and the bytes fetched for them |
| `damaged_files_total` | Files that failed a checksum. If it keeps rising, replace the disk |
| `scrubbed_bytes_total`, `collected_files_total` | The progress of scrubbing and of collection |

### What is measured

`./driftwood bench store` takes each figure on a new cluster of three nodes with two cores each, and checks every byte.
All but the first come from one run on three cores of a 32-core virtual machine that was busy with other work.

| Figure | Goal | Measured |
|---|---|---|
| Large local reads, against nginx on the same cores | 70% | Not measured with the pool. From the page cache: 75%, three times, on a quiet AMD EPYC. **60% on an idle Intel Xeon, a miss**, and [50% to 65%](14-large-reads-are-checked-and-then-sent-by-the-kernel.md#making-the-copy-cheap) on one core of it when busy |
| From killing a leader until a write is saved | 5 s | 0.7 s, the worst of six. With a quiet group's leader paused instead, by hand, 2.9 s |
| 64 uploads of 60 MiB at once, to a node with 1 GiB | All saved | All saved in 33 s, with at most 371 MiB resident |
| An idle node, soon after its start | 5% of a core | [2.8%](44-quiet-groups-sleep.md) |

`./driftwood bench share` gives one node of two cores and 3 GiB what it would hold among 600: 450,000 object entries and
17.5 million invocation records, which are 5.6 GiB of tables. It runs 67 functions a second until the oldest records have
expired, and compares it with a nearly empty node. These come from a busy host, and [the journal](53-one-nodes-true-share.md) gives three more runs.

| Figure | Goal | Measured |
|---|---|---|
| Resident memory | Within the cap | 731 MiB at most |
| Looking up an object, and a record, against the empty node | Twice | 1.15 and 1.66 times |
| From a restart after SIGKILL, with its tables out of the page cache, until it serves | 30 s | 7.1, 10.8 and 9.2 s |

## From `catalog.md`

### How it stays current

The map's group is the catalog's **primary**, and orders its changes. Twenty-four **mirrors** are spread evenly over the
shards. A node may answer from its copy while it holds a **read lease**, which lasts 2 s. It renews the lease by asking the
primary, or else any 8 mirrors, whether anything has changed. In a cluster of more than 32 nodes, the others first ask their parent in a tree, which passes on
the rest of its own lease if their copies are the same. So the primary answers under a hundred times a second at any size, and once more for each node after a change.

A change is committed at the primary and copied to at least 17 mirrors, so every later renewal finds it. If it replaces or
removes something, it then waits until the leases that were granted before have run out. That is why a revocation, a
redeployment and a deletion each take a little over 2 s, and why no node uses the old entry once they have returned,
even one that was paused or cut off. A node that does not find a name renews its lease first, so a new name needs no wait.
`Catalog` has the whole argument.

### What an outage does

| Has a majority | Calls, keys and buckets | Deploying, deleting, making and revoking |
|---|---|---|
| The map's group, and more than two thirds of the shards | Work | Work |
| The map's group, and fewer shards | Work | A deployment gets 503. The others get 504, and take effect on every node that reaches the map's group. Repeat them later |
| A third of the shards, but not the map's group | Work, also on a node that restarts meanwhile | 503 |
| Neither | 503 for new invocations and for keys. The owner can go on asking for outcomes, by a look-up or a resend, and reading, putting and deleting single objects in the buckets that a node has seen. Writes to one bucket in 64 get 503 for each bucket that was deleted meanwhile | 503 |

The shares are exact in a cluster of 24 shards. In any other, they count the shards that keep the mirrors. With fewer than
eight storage nodes, two dead ones can be enough to hold up changes. `driftwood_catalog_unreachable` is 1 on a node that is
in the last row.

Reviving the map's group does not undo a change that had returned, unless shards lost it too.
Each node reads the mirrors before it believes a revived primary, and the next change gives the primary what it had lost. Until then, a node
that starts needs a third of the shards.

A function's code is too large for the catalog. It is saved in the store twice, on shards with different holders, and can be
fetched while any one of those holders is running. It needs no majority.

### Limits

The catalog holds 8 MiB, in 64 segments of 128 KiB, which is about 40,000 keys or 10,000 kept versions of functions. A change that would
overfill a segment gets 507. Removing entries always works, also on a full disk. `driftwood_catalog_size_bytes`
shows how much is used.

Triggers and jobs are the only entries that any key can make. A segment has slots for four of them, whatever their names, so they never take more than half of it.

## From `listings.md`

### Indexes

```
PUT /v1/buckets/photos/index      {"mode": "full"}
GET /v1/buckets/photos/index      {"mode": "full", "indexes": [{"folder_shape": null, "state": "building"}]}
```

| `mode` | What is indexed |
|---|---|
| `auto`, the default | Only what makes missing files cheap |
| `full` | Every key |
| `off` | Nothing |

The owner can change the mode at any time. An index is built in the background, by one walk through the bucket, and listings use it once its `state` is `ready`.
After a revival, every index is built again, and listings ask every shard meanwhile.

An index has only names, in sorted ranges of about a thousand, which are spread over the shards. It is kept three times, on different shards. A write adds its name to any
two copies *before* it changes its object. A listing reads names from any two, and asks those names' shards for the objects. `BucketIndexes`, `RangeList` and `IndexPruner`
have the arguments for why no object is missed.

What it costs:

- **A write takes two more commits,** side by side, before its own, unless its node has just written the same key. It fails if two of the three copies' shards are down at once. With one down, it may take 200 ms longer.
- **Keys that are written in their order,** such as those that begin with the time, all go to one range of each copy. Together they are limited to about what one shard can commit.
- **A deleted object's name stays** for about two minutes. Until then a page may say that it is truncated, and the next be empty. A page that meets very many such names asks every shard instead.
  The name of a write that failed stays until a listing meets it.

#### Missing files

When a program calls `stat` on a name that is not an object, only a listing can tell whether it is a folder. Once a node has looked in vain for 32 names of one **shape** in a bucket, the
bucket gets an index of the keys that lie in folders of that shape. A shape is an extension, such as `.jpg`, or for names without one their depth, such as `2`. A bucket has at most 16.

Few buckets have folders that are named like files, so such an index is usually empty, and no write pays for it. With keys like `cat.jpg/small.webp` and a program that looks
for `dog.jpg`, those keys are indexed, and their writes pay as above.

## From `operations.md`

### Day to day

`./driftwood status`, or `GET /v1/cluster` at any node, shows each node's state, replicas and leaders. `"settled": true` means that every shard is
whole and has a leader, and nothing is moving. Wait for it before you take the next node away. A holder is `behind`, and its shards are not whole, while its disk is
full, a replica there is damaged, it does not vote, or it has lacked files for over 3 s. So it is while one of its leaders has not heard from it for 5 s, or it
takes longer than that to get what was saved, as when it is sent a whole state. The map's leader asks 16 nodes a second, so a new fault shows later in a large cluster: within 45 s among 600 nodes.

| To | Do this | What happens |
|---|---|---|
| Add a node | Start it | It gets its share of replicas, four at a time, and then of leaders |
| Restart a node | Restart it within `cluster.lost_after` | Nothing moves. It fetches what it missed |
| Remove a node | `./driftwood drain NAME`, and then stop it | Its replicas move first, so there are never fewer than three. The drain is refused if too few nodes would remain. It says what is in its way, such as a node that is short of room, and `drain NAME --cancel` ends it |
| Give up on a dead node | Wait, or drain it | Its replicas are made again on many nodes at once, and it leaves the map |
| Replace the disk of `data_dir` | Start the node on an empty folder | It joins as a new member under its old name. As many nodes as the racks allow share the repair, and it is then given its share of the replicas |
| Use a drained node again | Start it on an empty folder | The same, with an even share of shards |
| Change an address, rack or role | Edit the file and restart, one node at a time | The map follows, and replicas move if they must. A node goes on storing, and logs why, until there are enough others to take its replicas. One that stores again joins as a new member |

A node that returns after the cluster has replaced it, or on an old copy of its disk, notices. It becomes a new member by
itself, and keeps whichever object files are still good. A copy that lacks only its last entries is sent those instead.

Nobody is declared lost while half or more of the storage nodes are silent, or while the map's group has no majority, and
the time starts again with each new leader of the map. So a power cut or a partition of any length moves no data. Without
the map's majority nodes still start and serve. Only joins, drains and repairs wait.

### When a node waits for its witnesses

A node whose machine has rebooted holds its replicas back until its witnesses, which are other storage nodes, confirm that its disk is not an
old copy. After a power cut it needs all but one of them, or all but two in a cluster of 19 or more. A cluster of three storage nodes needs all three.
A shard whose holders are all up serves meanwhile, and one that has a holder down about 5 s after enough have answered. A process that restarts without a reboot needs no such word, unless its machine knows that the disk was put back.
For that, the node must find its file in `/dev/shm`, or in the unit's runtime directory, again: give a container a volume in memory there that outlives it.
Nodes that start together on data folders that were copied, or moved to another file system, need all their witnesses and peers.
An empty disk in the place of one does not end that wait. If the folder is from a backup, stop that node, and name both to `revive`.
A cluster of one whose folder is a copy has nobody to ask, and waits for `trust`. So does one whose files were given an owner, a mode, a label or a hard link while it was stopped, if it has rebooted since.
Setting them to what they were counts too, so do not let a container's start run `chown -R` or relabel the folder.
A running node waits in the same way while it reaches fewer than two of them.
Replication lists the cases.

While a node waits, `./driftwood status` and the console show it as `waiting` and name the witnesses that do not answer. Its health is 503
with the reason `waiting_for_witnesses`, and after two minutes the alert `DriftwoodNodeNotVouchedFor` fires. If those witnesses can be
started, start them. If they are gone, and you know that no waiting node's disk was restored from a backup or a snapshot, end the wait:

```
./driftwood trust --not-restored s0,s1
```

Each of those nodes then chooses new witnesses. Your word counts once, and a node that is not waiting ignores it. If a disk is an old copy after
all, and no node that answers remembers better, saved writes can be lost.
A trusted node still needs one other storage node to answer, unless it is the only voter of all its groups. A revived node is that until others have joined, and needs `trust` after each restart.

### When disks fill

Objects and invocation records both take disk space. The last `store.disk_reserve` of each disk is kept for the work that
frees space or finishes what was accepted. Inodes count too: each free one is taken for its share of the disk, between 64 KiB and 1 MiB,
and the free space is the less of the two.

| Free space | What the node's shards do |
|---|---|
| Below the reserve | The node takes no more object files, and is given no more shards. Once a majority of a shard's holders is here, the shard refuses new objects with 507, and new invocations with 503 before they are accepted |
| Below the reserve, and below 192 MiB | One such holder is enough for its shards to refuse them, because their logs would go on to fill its disk |
| Below half of the reserve | Once a majority of a shard's holders is here, an accepted invocation that writes to it fails with `disk_full`, however small the write |
| Below 16 MiB | Something else has filled the disk. The node serves reads and votes, and its shards carry on without it while a majority has room and is up. Otherwise they serve reads, and refuse writes |

A replica that was away for long is sent its shard's state, and keeps its old one until that has arrived. So keep room for the largest shard's tables. States that do not fit together are sent
one after another. One that does not fit by itself is tried every 30 s, the log says so, and the shard has one copy fewer meanwhile.

One key's records cannot fill the disks. A shard refuses a key's new invocations and renditions, with 503, once that key's records there take more than the shard has left
before it would refuse everybody. A node's free space counts as divided evenly among its replicas. So a key stops at half of the room that it found, and the others go on.
Records are counted before compression, though never as more than the shard's whole state takes, so a key that shares its shards with others' data may stop sooner.
The invocations of a key's triggers count as its own, and their events wait. The owner has no such limit.

While a shard refuses new objects, a delete of an absent key writes nothing, and its reply has no version.

While new work is refused, reads, deletes and revoking a key still work, accepted invocations end, a resend still gets its
answer, and records expire. A node with less than twice its reserve free also shortens its logs and compacts its tables. So the cluster takes
new work again by itself, once records have expired or deleted objects have passed `store.keep_replaced`, and their files `store.upload_life`. To recover sooner from a
flood of invocations, revoke the key that sent them, and restart the nodes one at a time with a shorter `invocation.keep_records`.
`driftwood_consensus_disk_low` is 1 on a node that is below its reserve. A write may wait 4 s for its 507, in case
its shard finds a leader that has room.

### What is in the folder

| Path | What it is |
|---|---|
| `members/NAME-DISK/` | The node's identity, with its logs and tables. Never copy it to a second running node. Other entries in `members/` are left alone, and a node that finds two identities there does not start |
| `members/NAME-DISK/groups/N/damaged/` | A replica that was damaged and has been replaced. Nothing reads it |
| `members/NAME-DISK/groups/N/kept/` | A copy for `revive`: the replica from before a revival, or from before a split whose other half this node lacks. It goes once its shards are whole |
| `objects/` | Object files, each with its checksums. Further disks have more |
| `map` | The cached cluster map |
| `revival` | The latest revival that the node took part in, and the banned members |
| `spill/` | Parked continuations that did not fit in memory. Nothing in it outlasts the process |
| `lock` | Keeps a second process out |
| `retired/` | What the previous identity left, if there was one, with a hard link to each object file of that time in `retired/objects/`. Only `revive` reads it |

A second `damaged/` or `retired/` is named `damaged-2/` or `retired-2/`. The node deletes each after a day, or sooner if its
disk is below the reserve, but only once the voters of its groups confirm that they hold everything. It never deletes a copy of
a group that has been revived, or one from another cluster, because that may be the last copy of some writes. Delete those yourself.

## From `install.md`

### What TLS costs

The nodes' CPU time for a download, from two clusters of a storage and a compute node that took turns on the same two
cores of a busy machine. Each range is three rounds, after two to warm up. Plain downloads have been rewritten since.

| For | Plain | TLS |
|---|---|---|
| Each GiB from the node that holds it | 0.7 to 1.2 s | 1.7 to 2.1 s |
| Each GiB through another node | 5.3 to 7.9 s | 7.0 to 10.0 s |
| 10 kB on an open connection | 0.7 to 1.2 ms | 0.9 to 1.2 ms |
| 10 kB on a new connection | 1.0 to 1.8 ms | 8.3 to 10.3 ms |

So let clients keep their connections. [The journal](25-tls-from-the-jdk.md) has the cost between peers alone.
