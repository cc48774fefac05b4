# Why the server did not shrink

> Decision, [testing](areas/testing.md). What of 136,171 lines can go without losing a feature or a promise? 191 could, and renames and packages put 80 back.

## The problem

The server was to end smaller than the 125,477 lines of a37c69a0. At 54b080bd it had 136,171, so 10,695 had to go. The count is
`git ls-files {wasm,continuation,base,net,replication,cluster,store,invocation,gateway,node}/src/main | grep '\.java$' | xargs cat | wc -l`.
Of those lines, 67% are code, 12% imports, 11% blank and 10% comments. Only real deletions were allowed.

**The target is missed, by almost all of it.** The steps below removed 111 lines net.

| Step | Commit | Before | After | Change |
|---|---|---|---|---|
| 42 classes and one message renamed: transaction, read set, lock | 950ef623e | 136,171 | 136,230 | +59 |
| Dead code, checks of unreleased formats, one scrubber, one decoder, one class for prepared changes | e2d836547 | 136,230 | 136,084 | -146 |
| Revival's background work in a package of each module | fe57c9505 | 136,084 | 136,088 | +4 |
| 48 more classes renamed, and the formatting of these three steps | a0337001b, e18582797 | 136,088 | 136,105 | +17 |
| Conveniences that only tests used, and a second fan-out loop | 076b400fc | 136,105 | 136,060 | -45 |

All five upgrade tests passed once with these changes. The columns leave out other work that landed in between, with which the count at 076b400fc is 136,360. Longer names wrap more lines.

## What was examined

**Unreachable code.** A reachability pass over the bytecode started from the nodes' `main` methods and from every method of the commands, the lab and the
client. It followed calls, method references and overrides. It was written for this on the JDK's class-file API, and ProGuard was not tried.

| Looked for | Found | Done |
|---|---|---|
| Classes that nothing reaches | One nested record. The others are loaded by name, or hold only constants | Deleted |
| Methods that nothing calls | 7, in `Imports`, `ShardView`, `HomeShardChanges`, `PutRequest`, `OutboundHttp`, `ReadSegment` and `MappedBytes` | Deleted |
| Methods and constructors that only tests call | About 30, of 3 to 15 lines | 4 deleted. Through the rest, tests check a promise, such as an index's memory or a disk's witnesses, or many tests would each grow |
| Code that only commands reach | `continuation/local` (514 lines, for `driftwood run`), and the issuing of certificates | Kept. Moving it would change only the count |
| Messages that nothing uses | None | |
| Fields that are read and never written | Those of old logs and rows, which V37, V40 or V47 did write. And one bug, below | Kept, and fixed |
| Parameters that always get the same flag or empty value | About 35, mostly defaults of constructors and calls of libraries. None switches a mechanism off | Kept |
| Interfaces of several methods, with one implementation and no other in a test | 9. Most keep a lower package from knowing a higher one, or tests make proxies of them | `PreparedChanges` merged with its implementation |
| Metrics that no document, test or console names | 11 of 65 names, of about three lines each | Kept, since operators may chart them |
| Switches that are off | `log.json` and `log.phases`, and the settings that are empty until an operator fills them. All are for users | Kept. The cost of `log.json` has not been measured |

**The bug.** `Ending.elapsed_micros` was read in three places and set in none, also at a37c69a0: the line that should have set it was on the shipped attempt. So the last hop
of every trace had no length, and a workflow's pause after a failed step could be counted from too early. `AttemptEndingTest` read 0 for 250,000 before 9aee206c2.

**Formats.** No release stored V41 to V46, or V48 to V51. The 14 mentions of V44's check are gone: six checks guarded commands or rows that V40 never had, and were deleted, and the others
now ask about V40. 25 checks are left of 31, and each names V37, V40 or V47. That saved about ten lines, since a check is usually part of a line.

**One repair queue.** The review's estimate was 900 lines. For files there already is one queue, now called `FileRepairQueue`. The walk after a restart, the scrubber, readers and former holders
all feed it, and one `FileRebuilder` empties it. The two scrubbers had the same loop, and are now one class. The walk cannot merge with the scrubber: it must reach new files within seconds and only looks
for their names, while a scrub reads every byte over days. The two bookmarks differ for the same reason, since a walk's is void once the disks change. For replicas there is one loop too, `DamagedReplicaRepair`.
Its remedies share no logic: another replica's state, parity, another's log entries, and the rows that each holder can still read. Each is the only way out of some damage.

**One disk cache** was not built, after reading both. The estimate was 500 lines.

| | Copies (`FileCache`) | Renditions (`RenditionCache`) |
|---|---|---|
| Entries | At most 1,024, in memory | Any number, in an index on disk |
| After a restart | Gone | Kept |
| Filling | Chunks in any order, read meanwhile | Whole, then renamed |
| Admission and eviction | By traffic saved for each byte | All admitted, the least recently used evicted, and swept by source |

They share about ten lines. One policy would either let files that are read once push out hot ones, or compute all renditions again after a restart.

**Revival.** `store/revival` has the store's three background classes behind `RevivalTasks`. `invocation/revival` has the two of homes, and `ArchitectureTest` keeps `home` from knowing it.
That made 14 members public. Still outside those packages are the rules in the state machines (`RevivalLedger`, `Receipts`, `OrphanedObjects`), and three classes in `replica` that work under its lock and on its folders.
The files that mention revival rose from 91 to 95, because of imports and the new packages' files.

**Duplicates.** The first 90 pairs of five lines or more are nearly all alike only in shape, and the scrubbers were the one pair worth merging. Reading found two more: 16 places that decoded a message and threw the same error, now `Messages`,
and the console's own bounded fan-out. One loop for the pages of failures and of workflows was drafted and dropped, because it saved no line.

## Where the growth is

These are net lines from a37c69a0 to 54b080bd, by the names of files. A feature's lines in shared files count with the module.

| | Lines |
|---|---|
| Workflows | 1,999 |
| Buckets that follow an origin | 1,998 |
| Fetches, secrets, and requests after a commit | 1,064 |
| Deletes that can be undone | 527 |
| Transport, the table of peers and membership | 847 |
| Admission and passing calls on | 509 |
| Early runs | 400 |
| The rest of `store` | 1,345 |
| The rest of `invocation` | 776 |
| The rest of `gateway` | 415 |
| The rest of `replication` | 400 |
| Guests, `base` and `node` | 414 |
| All | 10,694 |

Four features are more than half of it, before their lines in shared files.

## What would reach the target

Each of these gives something up, or is a redesign that was not tried here.

| | Lines | Cost |
|---|---|---|
| Drop workflows, origins, fetches and undelete | Over 5,588 | Four features |
| Drop the JVM engine | 3,158 | A node would need clang, and a function could not run until it is compiled |
| Drop V37's ledger | 569 | Data of a release would no longer open |
| A Raft core of our own in place of Ratis | 3,000, by the review's estimate | All of replication would have to be proven again |
| Wildcard imports, or records in place of classes | Thousands, at a guess | It would change the count and nothing else |

**The wrong guess** was that a server which grew by one mechanism for each incident must hold much dead or repeated code. It holds almost none. What looks alike from its name, such as two caches or three
dispatchers, differs in what it promises. Under a tenth of the lines were read for this, chosen by the review and by the tools, so smaller savings surely remain.

## Names

Thirty of the 1,206 classes were drawn after the renames, with Python's `random.sample` and seed 79. The labels are model-labelled, by the model that chose the new names and had seen the classes' comments, so
they are not blind. Nothing was renamed after the draw.

| Does the name say what it does? | Count | Which |
|---|---|---|
| Yes | 23 | |
| Half | 5 | `ListingReadRecord`, `OriginCopy`, `Submitter`, `GroupCopy`, `Renderer` |
| No | 2 | `RecentBacklog`, `DeleteCollector` |

The review had 19 and six halves in another draw, and the aim was 27. A draw of 30 is uncertain by about four. The accessors `lodger()` and `journey()` remain, and so does "turn" in the comments and variables of `store/lock`.
