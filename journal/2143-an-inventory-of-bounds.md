# 2143. An inventory of bounds

> Decision, [testing](areas/testing.md). An inventory of bounds.

These tables list everything that grows in a node, by class. [The manual](../docs/placement.md#memory) has the summary.
They moved here when [the manual was shortened](2140-a-short-manual.md), and describe commit 95771f2f.

## From `bounds.md`

### Memory

| What | Grows with | Its bound |
|---|---|---|
| Running and parked functions, their arguments, outputs and read buffers | Calls | The functions' budget. Parked ones then spill to disk |
| Call stacks (`FunctionRun`) | What the function does | The functions' budget, both on a thread and while paused. The first 256 KiB of a thread's stack are its own, and the rest is given back after each turn |
| What an attempt has found and written (`Overlay`) | Effects | The limits on effects and on bytes written, within the functions' budget. Beyond 1 MiB, large writes are uploaded |
| Loaded modules (`LoadedModules`) | Functions and versions | An eighth of the heap's size or 64 MiB, counting what is off the heap too, and 512 modules. One that has been collected is unloaded within seconds. Those that were dropped while they ran have as much again (`ModuleMemoryBudget`). Beyond that, a run loads its module for itself, in the budget for functions |
| Start-ups (`StartUpSnapshot`) | Deployments | Two run at a time, each within its function's limits. Their memory comes from the compilers' budget (`DeploymentMemory`). One that leaves over 32 MiB is not kept |
| Modules that wait to be prepared (`CodePreparer`) | Deployments | 64 with under 8 MiB of code, and 4 larger ones. Then 503 |
| Classes of the JVM engine (`MetaspaceBudget`) | The functions that have been called | A loaded module counts for its first 32 MiB of them. What all modules define beyond that has half the heap's size, off the heap. A run that needs more is refused memory |
| The JIT's work on guest code | The shapes of functions | 320 MiB for each compiler thread. A function that needs more stays interpreted |
| Files that hold code, data and resources (`MappedBytes`) | Deployments, and loaded modules | They have no names, and go with the last reference. A collection is asked for at each 4 GiB, or 4,096 files |
| Code that is being fetched (`CodeDownloads`) | Modules | 64 at once with small buffers, and 4 MiB of large ones. Another waits 8 s for each copy, and then fails |
| Modules that wait for the native compiler | Deployments | 64 hashes on each node |
| The processes that prepare and compile modules (`ChildProcessJob`) | Modules, and what is in them | What the memory plan leaves over, and at most 80% of the budget for functions (`CompilerMemory`). A module that needs more is refused |
| Scratch files, open files and listings of one run (`Inodes`, `Directory`) | What the function does | 64 MiB and 4,096 entries in `/tmp`, 256 descriptors, and 16 MiB of names for each, all within the budget for functions |
| Idle sandboxes (`IdleSandboxes`) | Functions and cores | One share of memory for all functions, and 30 s each |
| What functions usually do (`FunctionProfiles`, `InvocationAdmission`) | Versions | 50,000 and 10,000 entries. The former are dropped with their module |
| Large commits that wait their turn (`CommitAdmission`) | Calls | A cost of 384, and those that were accepted already. Each is an attempt, which the functions' budget pays for |
| Sends that count as unfinished (`FlowBacklog`), and attempts to excuse (`ExcusedAttempts`) | Calls | The last 10 s of each of 4,096 flows, and 4,096 |
| The order of deputies (`MemberRing`) | Nodes | One for each map that is kept |
| Shared results (`PrefixSharing`, `PrefixTable`) | Distinct calls | A 32nd of the functions' budget. What is unused for 15 s is dropped |
| Renditions (`RenditionCache`, `Renditions`) | Distinct URLs | `renditions.cache` on the disk, where their index is too, and one share of memory for its cache and for copies. A node has at most 512 computations and 512 fetches under way |
| Unfinished invocations that a home watches (`InvocationRecovery`) | Calls | A small entry each, without its arguments, and a hash for each key of a commit in flight. Admission bounds those that run. Only commits that were in flight when a shard went down stay for longer |
| Events that are about to be sent (`QueueCursor`) | Writes and triggers | 128 small entries for each of at most 256 triggers in each shard that the node leads. The rest wait on disk |
| The console's counts (`InvocationStatistics`) | Invocations | 60 minutes of at most 65 functions, which is under 3 MiB, and 40 invocations with 200 characters of each error |
| The console's surveys (`NodeSurvey`) | Viewers | One of each kind at once, with 64 answers in flight |
| Listings of keys and of functions | The catalog | One of each is built at a time |
| Triggered invocations that wait for a shard (`InvocationRecovery`) | Outages | One small entry for each, at every replica of its home. A trigger begins no more in a shard where 1,000 wait |
| Notices that are being posted (`NoticeDispatcher`) | Outcomes | 256 posts and about 8 MiB of records. The rest wait on disk |
| Requests for backlogs, jobs, notices and failures | Clients | 8 at once, each with at most 4 MiB of answers in flight |
| Spans that wait for the collector (`OtlpTracing`) | Calls, if tracing is on | 4,096, with attributes of at most 512 characters |
| Sends that wait for a dead shard (`UnavailableShardRefusals`) | Calls | 4 MiB |
| The catalog | Functions, keys and buckets | 8 MiB. The record of a deleted function is kept for two hours. That of a deleted bucket stays only if its deletion was cut short, until its name is next created or deleted |
| Layouts of versions (`VersionLookUp`) | Objects | A part of the store's budget |
| Heat and copies of objects (`ObjectHeat`, `FileCache`, `DownloadTracker`, `ContentDeduplicator`) | Objects | Between 1,024 and 8,192 entries each |
| Objects that are being read, or are popular (`BufferPool`) | Reads | What the memory plan leaves over and compilers are not using, and 8 MiB |
| Uploads, reading ahead, and ranges served to peers | Clients | The store's budget |
| Files that a replica lacks (`ReplicaFileRepair`) | Objects | 1,280 for each replica |
| Clients' connections, and their bodies | Clients | A budget for each, and at most 16,384 connections. An idle one is closed after 2 minutes |
| Large heads, pipelined requests, forms' fields, and replies that wait to be read (`ClientMemoryAccount`) | Clients | Half of the budget for connections. One that makes no progress gives way |
| TLS handshakes that have not ended (`UnfinishedHandshakes`) | Strangers | As much again as the budget for connections, and 32 MiB at the peer port. The one with the most bytes times age gives way |
| Answers to TLS key updates (`BoundedTlsSession`) | Strangers | A connection is closed after 1 KiB of records that hold no data |
| Peers' requests, and commands that wait for a log | Calls | A budget for each lane, and 4 MiB for each group |
| Replies to peers' queries, of over 16 KiB | Calls | Half of the control lane's budget. Beyond it the query is refused, and is asked again |
| Records of over 8 KiB on their way to a gateway (`HomeClient`) | Resends and look-ups | A quarter of the functions' budget. A home first says only how large the record is, and the gateway makes room before it asks again |
| Results of a fork's tasks (`TaskInbox`) | Forks | The functions' budget, from their arrival. One that finds no room is dropped, and its task is run again |
| Listings that are being gathered (`Lister`) | Clients and calls | A part of the store's budget: 1 MiB each, or 8 MiB if names are long. Pages that walks have read ahead take at most half of it. A shard answers with 128 KiB at a time, without metadata |
| The entry that a replica is applying (`PendingWrites`) | Replicas, and the rows and replies of commands | 4 MiB for each replica, and the one step that passes that. The leader proposes the entry's other commands again |
| RocksDB's caches, indexes and write buffers, and the rows that queries have read | Rows and replicas | One budget for all replicas (`RocksMemoryBudget`) |
| The logs' indexes and cached entries | Replicas | The log's tail, below, and about two segments of 1 MiB for each replica |
| Ratis's configurations | Elections and moves | Those from the last one applied on |
| The map, leaders and shards' clocks (`MapCache`, `LeaderSearch`, `UploadTicketIssuer`) | Nodes and shards | Nine maps, and one small entry for each shard. A lost member leaves the map once no group names it |
| What is known of peers (`Transport`, `ChunkFetcher`) | Nodes | 4,096 addresses. The rest is dropped within about a minute of the last call |
| Metrics | Nothing | Labels come from fixed sets: operations, statuses, lanes and the names of calls. None names a function, a key, a bucket or a peer |

### Threads and descriptors

| What | Grows with | Its bound |
|---|---|---|
| Threads that run functions (`WorkerPool`) | Calls | Three for each core, at least 64 more for short turns, and 32 that wait for memory. Each ends after an idle minute |
| Threads that wait for the disk, and for sockets | Nothing | 8 and 4 |
| Reads that wait for the disk (`DiskScheduler`) | Calls | One for each waiting reader, and 1 GiB of prefetches, none of which holds a buffer |
| Ratis's threads | Replicas | A few for each replica. Splitting and balancing keep 10 to 20 replicas on a node |
| Carriers that stand in for stuck ones (`SpareCarriers`) | Stalls | 256 |
| Virtual threads | Clients and calls | One for each connection, call and attempt, which the budgets above bound |
| Sockets to peers | Nodes | One for each lane and direction, closed after an idle minute, and 1,024 that have not shown the secret |
| Open table files | Rows | 256 for each replica |
| Open object files | Clients and calls | One for each read or upload under way, and 1,024 cached copies |

### Disk

Objects and records together stop at the disk reserve.

| What | Grows with | Its bound |
|---|---|---|
| Objects | What clients store | The reserve |
| Invocation records | Calls | `invocation.keep_records`, and the reserve. Those of one key stop at half of the room that it found |
| Replaced and deleted versions, and tombstones | Writes | `store.keep_replaced` |
| Staged rows and reservations | Commits in flight | Whoever meets them, or the shard's leader after 5 to 10 s. They stay while their round's home is down |
| Code and native builds | Versions | Collected once no name and no unfinished invocation uses them. A lab's cache in `build/prepared` keeps 1 GiB |
| Results of clients' writes, and files that were never committed | Writes | `store.upload_life` |
| Results of functions' writes (`WriteDeduplicator`) | Calls | Dropped by the same home's next write to that shard. One mark for each home remains |
| Compilers' files in the temporary folder | Kills | Deleted when each job ends. Those of a killed node stay until the folder is emptied, which the systemd unit does at each stop |
| Parts of abandoned multipart uploads | Uploads | Seven days. The next upload that is begun sweeps them. A small row says how each upload ended, for as long |
| Each replica's log | Writes | 8,192 entries or 16 MiB behind its last flush, and a few seconds' worth on a disk that is near its reserve. For a member that is away or catching up, and has not been declared lost: 131,072 entries, or the larger of 256 MiB and twice the state, but never from the disk's reserve |
| Deleted rows in RocksDB | Deletes | Its own compactions, which a node hurries while it is near its reserve |
| States that are being sent or received | Moves and repairs | At a leader, one checkpoint of hard links for each peer. At the receiver, the files so far, for 10 minutes after the last arrived, or 30 s on a disk that is near its reserve |
| RocksDB's own log and manifest | Time | 512 KiB and 1 MiB for each replica |
| Cached copies of hot objects | Reads | `store.cache`, and two idle minutes |
| `spill/` | Parked functions | Eight times the functions' budget. It is emptied at each start |
| `damaged/` and `retired/` | Damage and old disks | A day, once the data is whole elsewhere |
| The node's log | Time | The node writes it to standard error, and its supervisor rotates it. A lab's logs are never rotated |

### Showing it

```sh
./driftwood bench soak --json results/soak.json
```

For an hour, three nodes of 8 cores and 3 GiB serve 500 calls a second, and a burst of 24 more. The first third of the run deploys 500
different modules, and each later third replaces them all. Each second a tenant arrives with a new bucket, key and connection, and
leaves again. Records and deleted objects are kept for a twelfth of the run. Every result and every output is checked, and so is the
version that ran.

The command samples each node's resident memory, threads, descriptors, memory mappings and data folder. It fails if the median
of any of them in the last third is more than 10% above that of the middle third. It also fails on a wrong answer, if a node
dies, if records did not expire, or if the cluster did less than 95% of the work. Runs of under half an hour usually fail, because
the logs' tails and the caches are still filling, and the collector is still widening the heap.
[A smaller soak](451-what-grew-in-the-soak.md) reached all of those bounds, and then stayed level. No run of a day has been made.

## From `http-api.md`

### Limits

| What | Limit |
|---|---|
| An object; its key; its user metadata | 5 GiB; 1,024 bytes; 2 KiB |
| A multipart upload | 10,000 parts, each but the last of at least 5 MiB |
| A module; an invocation's arguments; its key | 256 MiB, and 80 MiB without its debug sections; 64 KiB; 256 printable ASCII characters |
| A request's line; its headers | 8 KiB; 16 KiB in at most 1,100 headers, which must arrive within 10 s. Beyond these: 414, 431 and 408 |
| A query | 256 parameters |
| An upload | Needs a `Content-Length` or chunks. Without either: 411 |
| An idle connection; a body that makes no progress | 2 minutes; 10 minutes |
| Connections to one node | About 3,700 for each GiB of its `memory`, and at most 16,384. One more is closed at once, unless a stranger gives way. With less than an eighth free, a stranger gets one answer on each |

Bodies stream, and move no faster than the slower side. A transfer reserves up to 1 MiB of the node's memory, and if
there is none to be had for 1.5 s, it gets `SlowDown` before anything is done. A write whose shard is known to be down waits without that memory.
Batches of deletes, aborts and listings of uploads, which may wait for any shard, share half of it.

An unusually large head, and a reply of over about 6 KiB that is built whole, such as a listing or an invocation's record, are
charged to the memory for connections until the reply has been read. If there is no room for the reply, `GET` and `HEAD` get 503.
Any other request has been carried out by then, so it gets 504, with an invocation's `id` and `Location`.
A head that finds no room gets 503 with no body.

A connection that makes no progress gives way. When any of this memory runs out, the node closes the connections that hold some
and have fallen behind 64 KiB/s: by 2 s for a stranger, and by 6 s for a client with a key. Bytes that moved faster
earn up to 4 s more. No client with a key is closed for a stranger's sake, and none at all while there is room.

## From `monitoring.md`

### The console

Open `/console` on any node, and give it a token, which it forgets when the page is closed or reloaded.
It speaks for the whole cluster, and loads nothing from outside.

!The console

| It shows | From | Every |
|---|---|---|
| Why each node that is not ready is not: in the words of its own health check, or as the cluster sees it if it is silent | `/v1/cluster`, `/v1/activity` | 2 s |
| Each function's calls, failures, refusals, CPU time and waits over the last hour, and the newest 20 invocations and 20 failures | `/v1/statistics` | 5 s, or 30 s at 600 nodes |
| Each trigger's backlog and failures, and each job's progress | `/v1/triggers`, `/v1/jobs` | 10 s, or a minute at 3,000 shards |
| Each rack's nodes and their load, the bytes shipped against the bytes pulled, and the hottest objects | `/v1/activity` | 2 s |
| An invocation's journey, with a track for each task of a fork. Click an invocation's time, or enter its id | `/v1/invocations/ID` | |

- **A call** is an invocation that has ended, whether a client, a trigger or a rendition URL began it. Resends count once. Its **wait** is from its
  send to its committed outcome, and percentiles are up to 19% too high. A **refusal** is a client's send that met overload or an unavailable shard.
- **The counts are in the memory of the node that took the call.** They are missing while that node is silent, which the page says, and gone once it
  restarts. Functions beyond the first 64 are added up as `(others)`. For a history that lasts, scrape the metrics.
- **A key that only monitors** sees which function failed, when, and with which code. It sees neither the id nor the message of another's invocation, and so not its journey.
- **It costs nothing while nobody looks,** beyond counting. While people do, a node sends each other node at most one message a second and one more every 3 s,
  however many they are. Each viewer's list of triggers also asks every shard, if there is a trigger, and so does that of jobs.
