# The journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice with its cost. They
were written at the time and are numbered in that order, so an early figure may have been overtaken. [The documents](../docs/architecture.md)
say how things are now. [The bugs](bugs.md) have an index of their own, and entries before 1500 use the [old names](1500-names-and-modules.md) of classes.

If you read only five, read [the starting design](00-the-starting-design.md), [what a continuation is](08-a-continuation-is-a-repeatable-call.md),
[how an invocation commits](1520-an-invocation-commits-all-or-nothing.md), [where a function resumes](32-a-cost-model-against-a-feedback-rule.md) and
[what the fault campaigns found](33-what-the-campaigns-found.md).

## Functions and continuations

| | The decision | Superseded by |
|---|---|---|
| [00](00-the-starting-design.md) | Which engine, which consensus library, whose store? WebAssembly on two engines, Apache Ratis, and our own | |
| [08](08-a-continuation-is-a-repeatable-call.md) | How is a paused function captured? As a host call that can be made again, so the host has no state to save | |
| [09](09-what-does-not-travel.md) | How does a continuation stay small? Unchanged pages, freed blocks and the bytes of objects stay behind | |
| [40](40-a-window-beats-a-mapping.md) | Should an object be mapped into the function? No. Copying through a small window is as fast, and safe | |
| [10](10-tightening-endives-bytecode.md) | How fast can WebAssembly run on the JVM? About twice the native time, once its bytecode is rewritten | |
| [66](66-long-functions-are-split.md) | What runs a function that is too long for a JVM method? It is split. Nothing is interpreted | |
| [67](67-what-a-function-costs-outside-its-runs.md) | What bounds idle sandboxes, host calls and compilers? One cache, more polls, and a lease that follows each process | |
| [68](68-what-binaryen-is-trusted-with.md) | Does preparing a module change what it does? It did twice. Now it is compared with V8 | |
| [112](112-a-start-up-is-captured-once.md) | How is an interpreter as cheap to start and to move as C? Its start-up is captured when it is deployed, and its image is shared copy-on-write | |
| [113](113-javascript-on-quickjs.md) | How does JavaScript run, and deploy in seconds? A bundle is attached to a runtime that is compiled once | |
| [132](132-javascript-tried-by-a-newcomer.md) | What stops a newcomer who writes a script, and can a deployment recall the leases? Three things, now mended. Not safely, since the map does not list their holders | |
| [69](69-files-that-behave.md) | How do locks, renaming and `/tmp` work on an object store? Markers, conditional saves, and saving just before the next effect | [1530](1530-the-overlay.md) |
| [11](11-codecs-are-compiled-for-the-jit.md) | Why were first calls so slow there? Huge methods, and not Asyncify as we had guessed | |
| [115](115-unwinding-and-translating-are-our-own.md) | How does a node stop depending on the versions of wabt and Binaryen? Two passes of our own, as fast and half as dear to compile | |
| [116](116-a-jump-is-an-exception.md) | How do `setjmp` and `longjmp` cross a move? They are lowered to a global and branches | |
| [117](117-large-modules.md) | What does a module of 64 MiB need? Excerpts, mapped files, and queues of its own | |
| [28](28-the-native-engine-is-the-default.md) | The JVM engine, or native code? Native, because it needs no warming up | |
| [41](41-first-calls-and-many-functions.md) | How does code reach a node before its first call? Nodes load the newest builds unasked | |
| [71](71-a-deployment-waits-for-native-code.md) | What serves a function until it has been compiled? Its older version. On the JVM engine, programs ran out of CPU time | |
| [72](72-code-is-collected-by-asking-the-homes.md) | When may old code be deleted? Once no name points at it, and no home has an invocation that runs it | |
| [39](39-a-thumbnail-skips-what-it-does-not-need.md) | What does the sandbox cost a thumbnail? Little. A decoder that skips detail gained far more | |
| [60](60-a-loop-is-checked-before-it-starts.md) | And what does it cost other code? A third and more, until checks were made together and before each loop | |
| [89](89-a-preview-reads-before-it-decodes.md) | How is a preview always the frame that was asked for? It chooses from the packets before it decodes any. Real files found five more faults | |
| [90](90-loops-that-stand-in-for-assembly.md) | Can scalar C keep up with FFmpeg's assembly? Nearly, for H.264 and HEVC, with 440 lines of loops that vectorise. Not for VP9 and AV1 | [1644](1644-vector-kernels-for-ffmpeg.md) |
| [91](91-guests-stay-without-simd.md) | Should guests have WebAssembly SIMD? No. It gained a quarter at most, and lost on two workloads of three | [1660](1660-vectors-through-the-runtime.md) |
| [12](12-a-progressive-jpeg-keeps-only-its-averages.md) | How does a huge progressive JPEG fit in memory? Only each block's average is kept | |
| [86](86-a-jpeg-is-decoded-at-any-number-of-eighths.md) | How is a JPEG fast at every size, without SIMD? Only the wanted frequencies are kept, laid out so that plain loops transform them | |
| [84](84-colours-are-converted-once-the-picture-is-small.md) | What happens to a colour profile? The picture is converted to sRGB once it is small | |
| [85](85-one-parser-reads-heic-and-avif-by-tiles.md) | How is a phone's HEIC read, and what do all these formats cost? Tile by tile, with a parser of our own. The module is five times as large | |
| [1530](1530-the-overlay.md) | A run's writes go into an overlay | |
| [1570](1570-locale-methods-without-icu.md) | Locale methods without ICU | |
| [1575](1575-a-deployment-keeps-grants-and-limits.md) | A deployment keeps the grants and limits that it does not name | |
| [1581](1581-the-matrix-of-a-clip-that-names-none.md) | Which matrix does a clip get that names none? | |
| [1621](1621-globals-for-scripts-that-name-them.md) | Globals for the scripts that name them | |
| [1640](1640-pictures-that-stream-get-the-limit-of-jpeg.md) | Pictures that stream get the limit of JPEG | |
| [1641](1641-our-own-decoder-for-heic-tiles.md) | Our own decoder for HEIC tiles | |
| [1642](1642-halved-heics-skip-the-loop-filters.md) | A halved HEIC of a camera's quality skips the loop filters | |
| [1643](1643-a-heic-is-cropped-by-tiles-and-does-not-fork.md) | A HEIC is cropped by tiles, and does not fork | |
| [1644](1644-vector-kernels-for-ffmpeg.md) | Vector kernels for FFmpeg's H.264, HEVC and VP9 | |
| [1660](1660-vectors-through-the-runtime.md) | Vectors through the runtime | |
| [1661](1661-the-rest-of-version-two.md) | The rest of WebAssembly 2.0 | |
| [1662](1662-kernels-for-sound.md) | Kernels for sound, and NaNs in loops | |
| [1680](1680-a-jpeg-is-read-in-six-lanes.md) | A JPEG is read in six lanes | |
| [1681](1681-vector-kernels-for-pictures.md) | Vector kernels for pictures | |
| [1783](1783-a-guests-heap-stays-resident.md) | A guest's heap stays resident | |
| [1900](1900-a-renditions-id-follows-its-module.md) | A rendition's id follows its module | |
| [1901](1901-the-index-of-renditions-is-on-disk.md) | The index of renditions is on disk | |
| [1902](1902-a-function-opens-a-rendition.md) | A function opens a rendition | |
| [1903](1903-a-photo-is-decoded-once.md) | A photo is decoded once | |
| [1944](1944-a-function-keeps-ten-versions.md) | A function keeps ten versions in its own entry | |
| [1960](1960-the-clips-of-camcorders-and-cameras.md) | The clips of camcorders, cameras and editors | |
| [1961](1961-functions-that-share-their-code.md) | Functions that share their code | |
| [1962](1962-encoding-h264.md) | Encoding H.264 | |
| [1963](1963-vector-kernels-for-openh264.md) | Vector kernels for OpenH264 | |
| [1964](1964-hls-just-in-time.md) | HLS just in time | |
| [1965](1965-vector-kernels-for-av1.md) | Vector kernels for AV1, and fuzzing all the clips' kernels | |
| [1980](1980-rare-picture-formats.md) | Rare picture formats | |
| [1981](1981-edits-follow-the-resizer.md) | Edits follow the resizer | |
| [1984](1984-auto-still-prefers-webp.md) | `format=auto` still prefers WebP | |
| [1985](1985-png-and-webp-reach-their-peers.md) | PNG and WebP reach their peers | |
| [2063](2063-vector-kernels-for-lame.md) | Vector kernels for LAME | |
| [2080](2080-lanes-take-their-steps-in-turn.md) | A JPEG's lanes take their steps in turn | |
| [2081](2081-text-gets-no-intermediate.md) | Text gets no intermediate | |
| [3501](3501-what-real-photos-cost.md) | What real photos cost | |
| [3602](3602-sound-apertures-and-posters.md) | The rate of sound, clean apertures and dark posters | |
| [3740](3740-a-mix-of-real-shaped-files.md) | A mix of real-shaped files | |
| [3741](3741-our-own-decoders-for-phones-clips.md) | Our own decoders for phones' clips | |
| [3742](3742-more-kernels-for-opus.md) | More kernels for Opus, which is still behind its peer | |
| [3840](3840-an-outside-test-of-the-clip-decoders.md) | An outside test of the clip decoders | |

## Invocations, placement and overload

| | The decision | Superseded by |
|---|---|---|
| [79](79-waiting-for-a-dead-shard-costs-nothing.md) | What happens to work whose shard is down for an hour? A circuit breaker refuses it early, and what has written is suspended on disk | [1520](1520-an-invocation-commits-all-or-nothing.md) |
| [95](95-a-dry-run-before-the-first-write.md) | How is a call kept from writing and then meeting a dead shard? A copy of its continuation runs ahead, with pretended writes | [1520](1520-an-invocation-commits-all-or-nothing.md) |
| [96](96-the-time-starts-again-after-an-outage.md) | What does the deadline mean after an outage? It starts again, if the majority was really lost. A flood with faults is still a miss | [1521](1521-one-deadline.md) |
| [98](98-five-suspicions-and-two-ablations.md) | Were the faults that reviews suspected real? Three of five were, and are mended. The heap levels off | |
| [130](130-a-bound-on-the-backlog.md) | What keeps a cluster that restarts into load from accepting too much? A bound on unfinished invocations, by what has lately ended | |
| [131](131-short-outages-and-restarts.md) | Which outages did a home not notice? Short ones, islands and its own restart. Some campaigns still miss isolation | [1521](1521-one-deadline.md) |
| [80](80-one-entry-for-the-common-call.md) | Can a call be one commit and not three? Yes, if its id is routed to its output | |
| [97](97-a-send-outlives-its-record.md) | What stops a late repeat once its record has expired? Home denies any stamp as low as one that it has forgotten | |
| [109](109-acceptance-consumes-the-event.md) | How does a write invoke a function exactly once? Its event is in its own shard, and the command that accepts the invocation takes it | |
| [110](110-spans-are-made-from-the-record.md) | How can tracing cost nothing when it is off? Spans are made from the record, once the invocation has ended | |
| [127](127-the-last-hour-in-memory.md) | Where does the console get the last hour of every function? From the memory of the nodes that took the calls, added up only while somebody looks | |
| [81](81-a-continuation-can-be-resumed-twice.md) | Can one function visit six holders at once? Yes. A fork is an effect, and its tasks only read | |
| [05](05-one-history-at-home.md) | How does a write happen once, when any node may die? One shard keeps one history, with no clock in it | [1520](1520-an-invocation-commits-all-or-nothing.md) |
| [35](35-acceptance-rides-with-the-first-step.md) | How few commits can an invocation make? Three. Two worked, but weakened a promise for 3 ms | [1520](1520-an-invocation-commits-all-or-nothing.md) |
| [36](36-a-second-attempt-before-home-asks.md) | Does starting a second attempt sooner help? Hardly | |
| [32](32-a-cost-model-against-a-feedback-rule.md) | When should a function move, and where? A cost model beat a feedback rule | |
| [48](48-a-turn-keeps-its-core.md) | In what order do functions get a core? Oldest first, and each keeps it for a while | |
| [27](27-shed-by-the-queue-that-work-meets.md) | What should a gateway refuse work by? The queue that such work last met, wherever that was | |
| [52](52-pace-by-the-wait-for-a-thread.md) | Why did an overloaded cluster answer late? The JDK's scheduler starved timeouts, and much work was never shed | |
| [119](119-one-limiter-for-each-flow.md) | Can one rule replace the turnstile, the shedding rules and the retry budget? Yes: each flow has a token bucket whose rate follows the delay that the flow meets | |
| [121](121-a-follower-relays.md) | What if only some nodes can reach a leader? A follower relays their commands, once | |
| [54](54-a-few-full-nodes-among-many.md) | What if only a few nodes among hundreds are full? They hid in an average, which broke the first promise. Now they say so, and others take their work | |
| [100](100-a-hedge-is-background-work.md) | Should a slow attempt get a rival? Only when the cluster is not busy. It saves few calls | |
| [101](101-a-node-starts-slowly.md) | What keeps a restarted node from answering late? A limit on open calls that keeps doubling, far more than a warm-up | |
| [78](78-a-starved-node-does-only-consensus.md) | What should a node do with a tenth of a core? Consensus, and nothing else. Below 0.08 of a core, outcomes are still late | |
| [58](58-the-holders-say-what-is-hot.md) | How do hundreds of gateways learn that an object is hot? Its holders count look-ups, and say so in each reply | |
| [57](57-budgets-that-fit-the-heap.md) | How did a node run out of heap with every budget kept? The budgets added up to more than the heap. Now they are sized from it | |
| [50](50-a-viral-object-at-full-size.md) | What breaks at 6,000 calls a second for one object? One key's leader, followers that give up together, and copies that never finish | |
| [59](59-the-first-seconds-of-a-surge.md) | Why were its first seconds still late? Every gateway computed the same thing again, and a bad forecast kept them refusing | |
| [103](103-calls-share-until-they-look.md) | Can calls with different outputs share their computing? Yes, until the function looks at an argument that differs | |
| [104](104-one-measure-of-heat.md) | How many counters of heat, and ways to coalesce requests, are needed? One of each | |
| [105](105-viral-rows-before-and-after.md) | What became of viral calls, and of the calls beside them? Surges are served. Their bystanders gained much, and still miss 99% | |
| [51](51-what-a-small-invocation-costs.md) | Where does a small invocation's CPU go? Half to consensus, and the rest everywhere | |
| [61](61-where-a-media-calls-time-goes.md) | And a media call's, outside its function? On waking threads about 200 times. There is no one large cause | |
| [125](125-what-is-left-outside-a-function.md) | What is left of that after one entry? No step of more than a point or two. Most of the aims are missed | |
| [1510](1510-rows-are-staged-by-key.md) | Rows are staged by key, and hold their own files | |
| [1511](1511-an-output-never-goes-back-in-time.md) | An output never goes back in time | |
| [1512](1512-rivals-take-turns.md) | Rivals take turns at the key's leader | |
| [1520](1520-an-invocation-commits-all-or-nothing.md) | An invocation commits all or nothing | |
| [1521](1521-one-deadline.md) | One deadline | |
| [1522](1522-what-is-kept-of-format-v37.md) | What a home keeps of format V37 | |
| [1523](1523-admission-cannot-see-a-keys-queue.md) | Admission cannot see a key's queue | [1841](1841-a-call-that-queues-for-a-key-is-not-accepted.md) |
| [1532](1532-appends-share-a-turn.md) | Appends that are told their numbers share a turn | |
| [1533](1533-turns-in-order.md) | A run holds all of its turns before it commits | |
| [1571](1571-triggers-without-clocks-or-a-cap.md) | Triggers need no clock, and keep every failure | |
| [1760](1760-a-forgotten-key-is-told-by-its-next-version.md) | A forgotten key is told by its next version | |
| [1761](1761-nobody-queues-while-holding-a-turn.md) | Nobody queues while holding a turn | |
| [1762](1762-a-surge-on-four-cores.md) | A surge on four cores | [1840](1840-a-surge-waits-behind-everybody-else.md) |
| [1784](1784-a-result-goes-straight-home.md) | A result that goes straight home: built, and taken out | |
| [1840](1840-a-surge-waits-behind-everybody-else.md) | A surge waits behind everybody else | |
| [1841](1841-a-call-that-queues-for-a-key-is-not-accepted.md) | A call that queues for a key is not accepted | |
| [1842](1842-no-walk-over-the-cluster.md) | The breaker and placement no longer walk over the cluster | |
| [1843](1843-one-deadline-for-a-request.md) | One deadline for a request | |
| [1844](1844-what-viral-calls-can-share.md) | What viral calls can share | |
| [1940](1940-a-job-walks-each-shard-by-generation.md) | A job walks each shard, and a generation says what was there before | |
| [1941](1941-a-job-beside-callers.md) | A job beside callers | |
| [1942](1942-triggers-on-deletes-and-by-suffix.md) | Triggers on deletes, and by suffix | |
| [1943](1943-a-notice-is-a-row-in-its-invocations-home.md) | A notice is a row in its invocation's home | |
| [2020](2020-a-turn-outlasts-its-commit.md) | A turn outlasts its commit, and a call with rivals is accepted with it | |
| [2061](2061-least-slack-first.md) | The cores go to the call with the least slack | |
| [2062](2062-what-is-left-of-a-calls-cost.md) | What is left of a call's cost | |
| [3450](3450-a-crash-is-reported-afterwards.md) | A crash is reported afterwards, and no run is logged before: built, and taken out | |
| [3451](3451-a-slow-call-speaks-once.md) | A slow call speaks once, and the gateway still proposes | |
| [3452](3452-an-answer-after-two-entries.md) | A plain key is answered after two log entries | |
| [3650](3650-holders-remember-an-early-run.md) | Two holders remember an early run | |
| [3651](3651-finish-rides-along.md) | Finish rides with home's next entry | |
| [3652](3652-one-round-and-what-is-left.md) | One round for every commit, and what a call still costs | |

## The store

| | The decision | Superseded by |
|---|---|---|
| [06](06-uploads-spool-and-tickets.md) | How does an upload survive slow holders and a paused client? It waits on disk, and expires by the shard's own clock | |
| [07](07-check-every-read.md) | Can every read be checked? Yes, for 0.2 s of CPU a GB | |
| [14](14-large-reads-are-checked-and-then-sent-by-the-kernel.md) | May the kernel send a file that was just checked? No. A client once got a flipped bit. Copying in small steps wins most of the speed back | |
| [18](18-copies-fill-as-they-are-read.md) | How do copies of a hot object spread? Down a tree that crosses into each rack once | |
| [46](46-a-full-link-is-not-a-slow-holder.md) | Why did downloads break off on a busy link? Readers took the link for a slow holder, and asked again | |
| [53](53-one-nodes-true-share.md) | Does a node cope with its share of 90 million objects? Yes, in under 1 GiB | |
| [70](70-a-catalog-with-read-leases.md) | How do names and keys outlive any one group, and still get revoked? Every node has them all, under a lease from the map or from a third of the shards | |
| [73](73-the-reserve-is-for-freeing-space.md) | What still works on a full disk? Deleting, expiring, revoking and settling. New work is refused first | |
| [74](74-reads-wait-in-the-node.md) | Why did slow disks take consensus down? The kernel's reading ahead filled the disk's queue. Now reads wait in the node | |
| [99](99-a-disk-books-its-reads.md) | How do overloaded disks still give results? A call books all of its reads at once, oldest first, or is refused | |
| [102](102-waiting-for-slow-and-stalled-disks.md) | What else went wrong at slow or stalled disks? Calls were admitted with too little slack, downloads all crawled, and pulls gave up and ran again | |
| [1548](1548-an-object-belongs-to-its-buckets-id.md) | An object belongs to its bucket's id | |
| [1555](1555-three-things-assumed-of-the-disk.md) | Tables are scrubbed, and three things are no longer assumed of the disk | |
| [1720](1720-small-objects-leave-the-sorted-table.md) | Small objects leave the sorted table | |
| [1721](1721-when-deleted-rows-are-worth-a-rewrite.md) | When deleted rows are worth a rewrite | |
| [1722](1722-content-of-256-kib-rides-in-the-log.md) | Content of up to 256 KiB rides in the log | |
| [1723](1723-files-are-read-with-o-direct.md) | Files are read with O_DIRECT into a pool | |
| [1724](1724-repair-takes-what-is-idle.md) | Repair takes what is idle | |
| [1725](1725-an-upload-earns-time-by-what-a-majority-takes.md) | An upload earns time by what a majority takes | |
| [1740](1740-every-read-compares-the-buckets-id.md) | Every read compares the bucket's id | |
| [1742](1742-objects-expire-in-their-own-shards.md) | Objects expire in their own shards | |
| [1822](1822-versions-are-rows-beside-the-head.md) | Old versions are rows beside their key's head | |
| [1823](1823-a-backup-is-lists-and-shared-content.md) | A backup is sorted lists over shared content | |
| [1880](1880-a-node-has-several-disks.md) | A node has several disks | |
| [1881](1881-a-completion-links-its-parts.md) | A completion links its parts | |
| [1882](1882-why-a-call-seemed-to-read-twice-as-much.md) | Why a call seemed to read twice as much | |
| [1883](1883-a-restart-goes-on-where-it-was.md) | A restart goes on where it was | |
| [1884](1884-rewrites-rest-and-repair-was-mismeasured.md) | Rewrites rest, and repair was mismeasured | |
| [1885](1885-a-million-outputs.md) | A million outputs | |
| [1920](1920-an-index-of-names-that-is-checked.md) | An index of names, checked against their shards | |
| [1921](1921-a-cheaper-scatter.md) | A cheaper scatter: reading ahead won, and a call for each node lost | |
| [1922](1922-no-moment-when-all-shards-are-well.md) | There is no moment when all shards are well | |
| [2060](2060-readers-who-wait-together-share-a-read.md) | Readers who wait together share a read | |
| [2122](2122-a-backup-in-parts.md) | A backup in parts | |
| [3481](3481-relays-for-a-viral-objects-look-ups.md) | Relays for a viral object's look-ups | |
| [3600](3600-undelete-needs-no-room.md) | `undelete` needs no room, and a full disk costs only the oldest deletes | |
| [3601](3601-a-kept-delete-kept-a-damaged-shard-alone.md) | A kept delete kept a damaged shard alone | |
| [3820](3820-kept-deletes-and-the-room-they-free.md) | Kept deletes and the room that they free | |
| [3821](3821-an-outside-test-of-the-redesign.md) | An outside test of the changes since 30149166 | |
| [3870](3870-pushes-to-a-mirror-take-turns.md) | Pushes to a mirror of the catalog take turns | |

## Consensus and membership

| | The decision | Superseded by |
|---|---|---|
| [22](22-ratis-behind-our-own-gate.md) | Can Ratis be used as it comes? No. It lists each fault that we found, and our guard against it | |
| [43](43-what-a-commit-costs.md) | How do commits get cheaper? Commands share an entry, and a busy node waits for more of them | |
| [124](124-batching-follows-the-scheduling-delay.md) | Does waiting for more commands still pay, and when should a node do it? Only for small calls, where it saves a fifth of the CPU. When messages wait for a thread | |
| [23](23-witnesses-and-vigils.md) | How is an old copy of a disk found out? Other nodes remember how far it had got | |
| [45](45-which-waits-can-be-removed.md) | Which outages must wait for an operator? Those that look exactly like a lost write | |
| [55](55-lost-witnesses-may-return.md) | May a node do without witnesses that were declared lost? No. They came back and cleared an old disk, and a test lost a write | |
| [76](76-witnesses-are-the-voters-of-two-shards.md) | How did one rack's loss stop the other racks? Witnesses had gathered in it. They became the voters of two shards, until 92 | |
| [92](92-running-nodes-come-first.md) | Who waits for witnesses: a running node in a cut, or a node that starts? The one that starts. A round needs two witnesses out of many, so halves keep running | |
| [93](93-a-flapping-node-steps-aside.md) | Why did a flapping cut make bystanders late? The node kept its leads and was trusted again at once. Now it steps aside for 15 s | |
| [94](94-one-witness-cannot-clear-a-disk.md) | May one witness clear a restarted disk? No longer. A write quorum must answer, and a late witness still refuses an old copy | |
| [56](56-damage-costs-one-replica.md) | What should one damaged table cost? That replica, and no longer the whole node | |
| [04](04-founding-takes-every-seed.md) | How is a second cluster never founded by mistake? Every seed must agree | [1545](1545-a-cluster-is-founded-only-on-request.md) |
| [03](03-a-planner-places-replicas.md) | Hashing, or a planner, to place replicas? A planner. Hashing left the fullest node with twice the mean | |
| [47](47-a-shard-freezes-to-split.md) | How does a shard split? It stops writes for a fifth of a second, and moves no file | |
| [19](19-suspicion-is-free-and-loss-is-a-roll-call.md) | Who decides that a node is down? Each caller for routing, and the map's leader for repair | |
| [15](15-what-an-idle-node-does.md), [44](44-quiet-groups-sleep.md) | Why does an idle node use CPU? Heartbeats. Groups now share them, and quiet ones send fewer | |
| [42](42-six-hundred-nodes.md) | What breaks at 600 nodes? Not what we expected: the client, the search for leaders and the JIT | |
| [1545](1545-a-cluster-is-founded-only-on-request.md) | A cluster is founded only on request | |
| [1546](1546-one-procedure-for-a-revival.md) | One procedure for a revival | |
| [1547](1547-epochs-without-a-clock.md) | Epochs without a clock | |
| [1556](1556-liveness-does-not-wait-for-disks.md) | Liveness does not wait for disks | |
| [1557](1557-bytes-are-admitted-by-credit.md) | Bytes are admitted by credit | |
| [1558](1558-splits-roles-and-drains-ask-first.md) | Splits, changes of role and drains ask first | |
| [1701](1701-catching-up-costs-what-was-missed.md) | Catching up costs what was missed | |
| [1702](1702-a-replaced-disk-is-not-repaired-alone.md) | A replaced disk is not repaired alone | |
| [1703](1703-only-the-majority-asks-its-witnesses.md) | Only the majority of a commit asks its witnesses | |
| [1704](1704-what-ratis-costs.md) | What Ratis costs | |
| [1825](1825-a-format-rises-in-three-steps.md) | A format rises in three steps | |
| [1861](1861-busy-cores-share-rounds.md) | A node whose cores are full shares its rounds of witnesses | |
| [1863](1863-a-restart-and-an-election-wait-for-fewer-syncs.md) | A restart, an election and a commit wait for fewer syncs | |
| [1923](1923-what-grew-with-the-members.md) | What grew with the members | |
| [2040](2040-two-slow-disks.md) | Two slow disks hold up only their own shards | |
| [2041](2041-where-a-trivial-call-waits.md) | Where a trivial call waits on small, busy nodes | |
| [3400](3400-holders-are-each-others-witnesses.md) | A shard's holders cannot be each other's witnesses | |
| [3401](3401-ratis-stays.md) | Ratis stays, again | |
| [3680](3680-what-an-entry-costs-is-cold-code.md) | What an entry costs is cold code | |
| [3480](3480-one-table-of-peers.md) | One table of peers | |
| [3710](3710-a-node-that-returns-only-follows.md) | A node that returns only follows | |
| [3711](3711-a-silent-node-costs-half-a-second.md) | A silent node costs about half a second | |
| [3713](3713-what-a-restart-costs.md) | What a restart costs, and why it still does | |
| [3420](3420-one-bound-on-unfinished-work.md) | One bound on unfinished work | |
| [3620](3620-calls-that-only-wait-filled-the-bound.md) | Calls that only waited filled the bound | |
| [3621](3621-a-refusal-on-the-event-loop.md) | A refusal on the event loop | |
| [3622](3622-background-work-and-parked-calls.md) | Background work, and parked calls | |
| [3623](3623-gateways-shared-a-full-cluster-unevenly.md) | Gateways shared a full cluster unevenly | |
| [3624](3624-parked-calls-with-no-known-ending.md) | Parked calls with no known ending | |
| [3860](3860-the-flood-on-23-nodes.md) | The flood on 23 nodes, where the sender is the limit | |
| [3770](3770-shards-split-by-size-and-load.md) | Shards split by their size and their load | |
| [3771](3771-a-sweep-remembers-which-shards-have-answered.md) | A sweep remembers which shards have answered | |
| [3772](3772-what-a-node-keeps-for-each-peer-and-shard.md) | What a node keeps for each peer and each shard | |

## Clients, the network and the JVM

| | The decision | Superseded by |
|---|---|---|
| [16](16-multipart-uploads-are-ordinary-objects.md) | Where do the parts of a multipart upload go? In ordinary objects, at the price of a copy | [1881](1881-a-completion-links-its-parts.md) |
| [17](17-keys-without-stored-secrets.md) | How does any node check a key, and learn that it is revoked? Secrets are derived, and revoking waits 3 s | |
| [106](106-renditions-are-a-cache.md) | Where is a picture kept that can be made again? In one unreplicated file, on a holder of its source | |
| [107](107-browsers-speak-s3.md) | How does a page upload and read directly? With S3's CORS rules, forms and policies, honoured whole or refused | |
| [108](108-renditions-against-sharp.md) | How fast are renditions, against a plain GET and against sharp behind nginx? Two thirds of a plain GET, and 1.7 to 1.95 times sharp, where the aim is 2 | |
| [25](25-tls-from-the-jdk.md) | The JDK's TLS, or BoringSSL? The JDK's, for 5% to 20% more on bulk bytes | |
| [26](26-lanes-reach-the-switch.md) | How do commits get past bulk transfers on a full uplink? Packets are marked for the switch | |
| [29](29-a-cold-node-on-too-little-cpu.md) | Why does a cold node on two cores answer late? Not because of functions. Entry 52 found a cause | |
| [31](31-carriers-can-all-be-held.md) | How can a node be alive and silent for ever? Every thread that carries virtual threads was held at once | |
| [37](37-who-gets-the-optimising-compiler.md) | Is the JVM's optimising compiler worth it on a small node? After two minutes | |
| [62](62-cold-code-wants-huge-pages-and-little-inlining.md) | Which of the JVM's options make the node's own code cheaper? Huge pages, less inlining, and optimising sooner | |
| [64](64-what-is-accepted-is-honoured.md) | How is nothing that an S3 client asks for ignored? Each operation lists what it acts on, and the rest is refused. So is a host name that we do not know | |
| [1573](1573-unclear-settings-are-refused.md) | An unclear setting is refused, and not read in a new way | |
| [1574](1574-one-list-of-issued-certificates.md) | One list of issued certificates | |
| [1602](1602-one-client.md) | One client, and users' commands without the lab | |
| [1622](1622-an-ahead-of-time-cache-gains-little.md) | An ahead-of-time cache gains little | |
| [1741](1741-what-s3-clients-send-by-themselves.md) | What S3 clients send by themselves | |
| [1743](1743-small-downloads-have-no-single-cost.md) | Small downloads have no single cost | |
| [1781](1781-why-resident-memory-rises-at-first.md) | Why resident memory rises at first | |
| [1782](1782-one-thread-for-a-message.md) | One thread for a message | |
| [1824](1824-the-archive-has-its-functions-compiled.md) | The archive has its functions compiled | |
| [1862](1862-small-gets.md) | Small GETs | |
| [1982](1982-presets.md) | Presets | |
| [1983](1983-imgproxys-urls.md) | imgproxy's URLs | |
| [3681](3681-a-sender-encrypts.md) | Under TLS, a sender encrypts on its own thread | |

## Testing and measuring

| | The decision | Superseded by |
|---|---|---|
| [33](33-what-the-campaigns-found.md) | What did the fault campaigns find? Every bug, and every campaign that was run | |
| [63](63-the-compiler-removed-a-lock.md) | How could a lock fail to exclude? The JDK's compiler had removed it. Two options prevent that | |
| [20](20-versions-replace-the-search.md) | How is a long history checked for linearizability? By sorting on versions, with no search | |
| [82](82-checking-what-a-fault-should-not-touch.md) | Why did a thousand faults not show that one rack stops the rest? They were short, and nothing judged the bystanders. Both have changed | |
| [77](77-the-simulator-runs-the-witnesses.md) | Can the simulator find what witnesses do to availability? Yes, now that it runs them. It found five defects, and corrected several of our claims. A million schedules then passed | |
| [128](128-an-independent-check-of-the-new-work.md) | Do the promises hold with the new witnesses, admission, triggers and scripts, and are the changed tests as strict? No write was lost or repeated. Slow disks can still make other calls late. One lost test is back, and two allowances are narrower | |
| [83](83-the-round-of-long-faults.md) | What did long faults find once the fixes were in? No wrong answer, and isolation holds for a rack or a shard. Cuts into halves and the end of a long outage are still misses | |
| [24](24-breaking-it-on-purpose.md) | Can the checker fail? It catches six deliberate breakages, and missed four at first | |
| [129](129-a-hostile-review.md) | Do the compiler passes, sharing and signed requests withstand an attacker? Two decoders disagreed, and silent strangers could shut a node. Both are mended | |
| [21](21-power-loss-on-one-host.md) | How is power cut on one host? Each node's file system is shut down unflushed | |
| [02](02-every-lab-address-is-loopback.md) | How do many test clusters share a host? Each node has loopback addresses of its own | |
| [13](13-the-native-build-is-yardstick-and-oracle.md) | How is every output checked, and speed judged? Against the same C, built natively | |
| [30](30-the-baseline.md) | How fast was the first version that worked? The tag `baseline`, and what has been gained since | |
| [49](49-the-peer.md) | How does Driftwood compare with sharp and nginx? Ahead on thin links. On fast ones only by its decoder | |
| [01](01-one-launcher-and-plain-jars.md) | How does one command build and run everything? A launcher that installs what is missing, and plain jars | |
| [38](38-one-queue-for-all-tests.md) | How does the suite stay under 15 minutes? All modules' tests share one queue | [1501](1501-a-quick-suite-and-a-shorter-whole-one.md) |
| [75](75-an-hour-of-deploying-and-calling.md) | Does a node level off under an hour of deployments and calls? Within 6%. Memory was still rising slowly | |
| [65](65-one-format-version.md) | How can a format not change unnoticed? One number for all of them, and a fingerprint of the compiled classes | [1825](1825-a-format-rises-in-three-steps.md) |
| [1500](1500-names-and-modules.md) | Names and modules | |
| [1501](1501-a-quick-suite-and-a-shorter-whole-one.md) | A quick suite, and a shorter whole one | |
| [1540](1540-upgrades-are-tested-against-the-real-old-release.md) | Upgrades are tested against the real old release | |
| [1590](1590-the-simulator-runs-the-real-commit.md) | The simulator runs the real commit | |
| [1591](1591-campaigns-check-one-moment.md) | Campaigns check that writes commit together | |
| [1600](1600-one-load-generator.md) | One load generator | |
| [1601](1601-scenarios-that-have-answered.md) | Scenarios that have answered their question | |
| [1605](1605-the-commit-checked-from-outside.md) | The all-or-nothing commit, checked from outside | |
| [1615](1615-a-second-look-at-the-fixes.md) | A second look at the fixes | |
| [1780](1780-a-benchmark-that-can-be-trusted.md) | A benchmark that can be trusted | |
| [1785](1785-why-phones-cost-the-platform-more.md) | Why the mix of phones costs the platform more | |
| [1800](1800-an-outside-check-of-vectors-transfers-and-witnesses.md) | An outside check of vectors, state transfer and witnesses | |
| [1821](1821-goodput-after-the-codecs.md) | Goodput once the codecs had vectors | |
| [1826](1826-the-real-shape.md) | The customer's real shape, on separate machines | |
| [1827](1827-the-new-commit-on-600-nodes.md) | The new commit on 600 nodes | |
| [1828](1828-the-earlier-runs-on-separate-machines.md) | The earlier runs on separate machines | |
| [1829](1829-the-figures-of-0-2-0.md) | The figures that the README gave for 0.2.0 | |
| [1860](1860-where-a-calls-time-is-left.md) | Where the platform's time is left, and what does not help | |
| [2000](2000-an-outside-check-of-versions-backups-and-indexes.md) | An outside check of versions, backups and indexes | |
| [2012](2012-separate-machines-again.md) | Separate machines again | |
| [2100](2100-an-outside-check-of-jobs-streams-and-opened-renditions.md) | An outside check of jobs, streams and opened renditions | |
| [2120](2120-the-old-bugs-and-the-old-guides-again.md) | The old bugs and the old guides, again | |
| [2121](2121-breakages-that-a-test-must-catch.md) | Breakages that a test must catch | |
| [2140](2140-a-short-manual.md) | A short manual | |
| [2141](2141-the-checkers-rules-in-full.md) | The checker's rules in full | |
| [2142](2142-thresholds-of-commits-admission-and-placement.md) | The thresholds of commits, admission and placement | |
| [2143](2143-an-inventory-of-bounds.md) | An inventory of bounds | |
| [2144](2144-special-cases-of-replication-and-storage.md) | Special cases of replication and storage | |
| [2145](2145-edge-cases-of-media-wasi-and-s3.md) | Edge cases of media, WASI and S3 | |
| [2150](2150-overload-on-a-quiet-machine.md) | Overload, viral objects and parked calls on a quiet machine | |
| [2151](2151-peers-and-codecs-on-a-quiet-machine.md) | Peers, codecs and decoding once on a quiet machine | |
| [2152](2152-goodput-against-the-release.md) | Goodput against the release | |
| [2153](2153-the-runs-that-the-manual-gave.md) | The runs that the manual gave | |
| [2170](2170-a-newcomer-guesses-thirty-names-and-follows-a-thumbnail.md) | A newcomer guesses thirty names, and follows a thumbnail | |
| [2960](2960-what-the-fixes-cost-the-main-job.md) | What the fixes cost the main job | |
| [3340](3340-upgrading-from-v47.md) | Upgrading from V47 | |
| [3800](3800-where-the-time-goes.md) | Where the time goes on separate machines | |
| [3801](3801-where-the-time-goes-on-240-machines.md) | Where the time goes on 240 machines | |
| [4130](4130-the-changelog-before-it-was-shortened.md) | The changelog of 0.3.0, before it was shortened | |
| [4131](4131-the-design-pages-before-they-were-shortened.md) | The design pages, before they were shortened | |
