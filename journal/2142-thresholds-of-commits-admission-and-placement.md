# 2142. The thresholds of commits, admission and placement

> Decision, [testing](areas/testing.md). The thresholds of commits, admission and placement.

These are the special cases and tuning constants of an invocation's path.
They moved here when [the manual was shortened](2140-a-short-manual.md), and describe commit 95771f2f.

## From `invocations.md`

### Acceptance

Home accepts an invocation by committing its function's version, its arguments and a time, and gives it a sequence number (`InvocationLedger`).

When the client waits for the answer, the function starts before that. Its acceptance shares a log entry with the first step of its commit, or is
committed alone after about half a second. If the function has not ended after 600 ms, the gateway has the send accepted, and may
hedge. One that is held back waits up to 3 s for that.

An async send is accepted first, unless two calls of its function are unfinished at its gateway. Its reply can then take as long, and may hold the
outcome. Every send is accepted first at a gateway that has lately seen many resends.

### The commit

The `CommitCoordinator` takes the shortest path that the overlay allows. `CommitLedger` opens with the argument for why each is safe.

| The keys that it writes or checks | Log entries | The moment of its writes |
|---|---|---|
| None, or only keys in home's shard | 1 | The entry that ends its record |
| One, elsewhere | 3: plan, write, finish | The write. Its shard applies it once, or bars it for ever |
| An append that was told its version, and any others | 3, and 2 for each other shard | The append, which is sent once the others are staged. Whoever meets their rows asks its shard, so they are blocked if that is down, and not if home is |
| Up to 16 that it only replaces, none in home's shard | 3, and 2 for each other shard | The write of the least key, in the same way |
| Any others | 3, and 2 for each shard but home's | The decision at home |

Several keys are committed in a **round** of five steps. A thumbnail in four sizes takes at most nine entries.

| Step | Where | What is committed |
|---|---|---|
| Plan | Home | The round's keys. It is granted only if every earlier round was aborted. Large commits wait their turn here |
| Stage | All shards at once | A **row** beside each key, with its write and the version that is expected. All that could refuse the write is judged now |
| Decide | Home | That the round is committed, with the outcome. Until then anybody may abort it |
| Apply | All shards at once | Each row becomes a version, and queues its triggers' events. This cannot be refused |
| Finish | Home | The versions. The client is then answered |

Whoever meets a row asks its home what became of the round. A reader passes over the row of an open round, and applies that of a committed one
before it reads. A writer waits for an open round, and aborts it after a second. Of two rounds that meet, the younger gives way, and tries the
same writes again.

If an attempt goes quiet, home's leader finishes a round that has taken effect. Otherwise it aborts the round, and starts another attempt
(`RecoveryPolicy`). Each attempt that vanishes makes the next wait 1.5 s longer. One that stops at a silent shard does not, and does not count.
Retries outweigh new work, but cannot shut it out.

### One entry for the common call

An id that ends in `@` and 16 lower-case hex digits is **routed**: its home is the shard of the objects whose `BUCKET/KEY` has a
SHA-256 that begins with those digits. Route an id to the function's output, and the acceptance, the write and the outcome are
one log entry, where a plain key needs three. A call that is async, or runs for more than about half a second, needs one more.

```sh
id="$(uuidgen)@$(printf %s thumbs/cat.jpg | sha256sum | cut -c -16)"
```

The gateway, the command line and the client libraries route the ids that they make to the arguments' `output`, or to that of the first of their
`renditions`. The suffix is only a hint. It changes no guarantee, and a wrong one costs what a plain key does. Do not route very many ids to one
object, since their records all stay in its shard for a day.

Once a home has begun to forget records, a gateway's first call to it after a pause costs one more entry, which fetches a new stamp. With records
kept for a day, that takes a pause of 10 to 20 minutes. So does its first call after code has been collected.

### The deadline

An invocation has 30 s, of which the last part is kept back for failing it (`InvocationDeadline`). Its age is in home's log, so a change of leader
does not reset it.

| While | Home gives up after |
|---|---|
| All is well | 22 s |
| Its leader is short of CPU, or failing it needs a slow disk | As little as 18 s |
| Failing it needs a starved node | 10 s |

After its home has lost its majority, it has 19 s again. That needs proof: for 4 s, most of the holders could not be heard at all, or too few witnesses
could. A home that is silent although its holders are heard may only be slow, so that counts against the invocation, up to 12 s. A replica that is elected
as soon as it has restarted sets the ages in the log back to zero. But an invocation from before the restart has used at least the time since that replica
could hear the other holders.

### When a shard is down

A shard that has lost its majority disturbs only the calls that need it, and the keys of its own commits in flight, however long that lasts.

Each node has a circuit breaker for each shard. It probes a shard when a call to it has failed, or when most of its holders look
dead or starved, and it has one probe in flight however much work is waiting. The breaker opens after 5 s without an answer, or
after 1 s if the holders look down too or a call has already waited 5 s in vain, and closes with the first answer. Beside the shards that its calls
meet, a busy node looks at 64 more five times a second, in turn.

| The shard is | And the invocation | Then |
|---|---|---|
| Its home | Is not accepted | It is refused with 503. If the client named no id, the gateway draws one whose home is up |
| One that it opens, lists or writes | Is not accepted | It is refused with 503. A resend to the same gateway is refused without running the function |
| One that it opens, lists or writes | Is accepted | It is run again if the shard returns in time, and otherwise fails as `timed_out` |
| One that it writes | Is committed, or has sent its only write there | It stays `pending` until the shard returns, since only that shard can tell or take the write |
| Its home | Is accepted | Its clock stops |
| Its home, or that of its deciding key | Has staged rows | Their keys get 503 until that shard returns, and so do listings and new invocations that reach them. A commit of one key has no row |

Only running a function shows which shards it needs. So while any of a node's breakers is open, every new send starts before it is accepted, even an
async one, so that it can still be refused. An async reply can then take up to half a second longer, and may already hold the outcome.

A shard that has a majority only with a starved node is refused in the same way, but at once. So is a shard that needs a slow disk, at a
node that has seen it take 3 s for one commit after another, until it has seen a quick one, or no slow one for 10 s.

While an invocation is pending, the records that its home accepted later do not expire.

### Records from format V37

Under that format each write took effect at once, so a failure that it recorded may list `writes`, or have the code `version_gone` or `replay_diverged`.

An invocation that it left unfinished is run again only if it had not begun to write. Otherwise its last write is confirmed or barred, the locks that
can safely go are released (`AbandonedLocks`), and it fails with its writes listed, as `timed_out` unless it was failing already. If a trigger sent it, it
is listed among that trigger's failures. Sending it again repeats those writes.

### Testing it

The simulator drives the real admission, circuit breaker, effect handler, overlay, coordinator, ledger, recovery, row resolver and shard machine on a
simulated clock. It leaves out Raft, files and the order of appends in a line. It reads every version out of the shards' tables, and checks that each is one listed
write of a success, that no update is lost, and that each commit has one moment which fits every read.

| Test | Its seeded schedules |
|---|---|
| `StormSimulationTest` | Lost, late and repeated messages, crashes, pauses, false leaders, splits and full disks, with clients who read, list and put in the middle of commits |
| `OutageSimulationTest` | A steady load meets long outages. Other calls stay on time, waiting costs only the probes, and the cluster falls idle |
| `ContentionSimulationTest` | Nothing fails, but calls update the same few keys in any order |
| `MachineSimulationTest` | Machines restart, lose their rack, slow down and come back with old disks, and [the real witness logic](77-the-simulator-runs-the-witnesses.md) decides which shards serve |
| `SabotagedSimulationTest` | The same, with each breakage in `Sabotage`, which must be noticed |

A failure prints its seed. More seeds search further:

```sh
./driftwood mvn -q -pl invocation -am package -Dtest=StormSimulationTest -Dsimulation.first=SEED -Dsimulation.seeds=1
```

`ExactlyOnceTest` stops real nodes at each step, through the JVM's debugger interface, and kills or pauses them there.

## From `load.md`

### One signal for each resource

Every signal is a **queueing delay**: how long work would wait for other work. The latency of requests is not used, because an election or a dead
peer makes them slow without anything being overloaded.

| Resource | Its signal | Where it comes from |
|---|---|---|
| Cores, for functions | The wait for a turn | `WorkerPool` forecasts it, and it rides on every reply between nodes |
| Cores, for the node's own work | The wait of a message for a thread, here or at the peers that the node calls | `SchedulingDelayMonitor` measures it (`driftwood_lag_seconds`) |
| A disk | The time that its queue of reads will take, at its measured rate | `DiskScheduler`, and it rides on every reply |
| A shard's log | How long the quickest recent commits took | The gateway times each acceptance, and goes by at least the last eight. A full log makes all of them slow, and an election or a slow disk only some |
| A link | The time until the transfers that are under way have ended | `LinkThroughput` |
| Memory | None: it is a hard limit | A node with under 10% of its functions' budget free, or 16 functions waiting for memory, takes nothing |

Placement uses the same signals to choose where a function goes. What is left at the best place is the delay that admission sees.

### One admission point

All clients' work passes the `AdmissionController` of the node where it arrives. Requests belong to **flows**: one for each
function, one for each hot object, one for object reads and one for object writes. Calls that will share another's computing have flows apart from those
that will not. Each flow has one `FlowLimiter`, which holds a token bucket of CPU time. A request pays what such requests have lately cost. The bucket's rate depends only on the delay that the flow
has just met (`FlowRateController`):

| The flow's queueing delay | 125 ms | 250 ms | 375 ms | 500 ms | 750 ms |
|---|---|---|---|---|---|
| Or the wait for a thread | 6 ms | 12 ms | 18 ms | 24 ms | 36 ms |
| The flows that want more divide, of as many cores as this node has | 16 times | all | 20% | 6% | 1.2% |

So a queue settles near 250 ms, where the shares add up to what the resource can do. A flow that asks for less than the share is untouched,
and those that ask for more get equal CPU time, except that calls of over 40 ms then pay up to four times their cost. Flows have no queue in common, and a
flow for a hot object meets only the queues of its holders, so a surge is shed without being in anybody's way. Gateways need not talk to each other.

Three rules keep a surge from making other calls late. An object is a flow of its own once sends name it at 20 a second, refused ones included, which a gateway
sees after five. At a core, a turn is due later by four times its own flow's queue beyond 100 ms, so other flows pass that queue (`WorkerPool`). And while a flow
is held back, one that asks for less than its share bears three times the delays above.

A flow's delay (`QueueDelayForecast`) is what its last calls met. Work that has been admitted but has reached no queue yet counts too, which bounds a surge's
first moments. A flow that has observed nothing lately goes by the node's other flows. A surge of cheap calls would never wait for a long turn, yet it slows
those that run, so it goes by three times its gateway's wait for one.

A request that finds its bucket empty waits, for at most a second. A burst of up to a second's work is therefore served in full. Once
a flow's queue overflows, or somebody has waited in it for 600 ms, the flow **sheds**: until a second after the last refusal, an invocation
that would not get in within 100 ms is refused at once.
A rendition is an object read, and one that must be computed is then also an invocation at its owner. A browser never
asks for a picture again, so the owner repeats a refused one for up to 8 s.
Object requests and look-ups always wait their second first, since their clients would only ask again.

A hard limit stands behind this: a node with 5 s of computing ahead of it takes no invocations, continuations or retries. `driftwood_refusals_total` counts the causes.

Token buckets need to know what a call costs, and a cold node is many times slower than that. So while messages wait 10 ms or more for a thread, the limiter
bounds a flow's **backlog** too (`FlowBacklog`). A gateway then keeps no more of the flow's invocations unfinished, async ones included, than four plus what it finishes in:

| | The time, plus twice a call's computing |
|---|---|
| A flood: a flow that is held back, and asks for over half of the node's cores | 250 ms |
| Any flow in the first 10 s after a restart, whether or not messages wait | 250 ms |
| Any flow for the rest of that minute, and one that has an invocation older than 2 s | 2 s |

A send that is not proposed within 5 s is refused.

Which disk a call needs is known only at its first read. So a call that is not accepted by then is refused there if its bytes would be late.

Nor is a call's cost known before it runs. While calls that need far more CPU time or memory than was expected fill a node, their function's other calls there are
held back, and are not accepted yet. One that is still held back 3 s after it arrived is refused, unless the calls before it are ending fast enough for it to start soon. The reply to an async send of that function can take as long.

Calls that must take turns at one key wait in a queue that uses no core. Such a call is held back too, until it has its turns, and is refused after 3 s. So the only accepted calls in a key's
queue are those that were accepted before they reached it, or have had a turn. While more than four are over 1.5 s old at a node, the function's flow is shed, and its other
calls there are held back too (`ContestedFunctions`).
A sudden burst of more than eight slow calls is not accepted for its first 2 s, which refuses none, so that such a queue can show first.

What a commit costs is known when its function has ended: a command for each shard, and one more for every 16 keys. A node begins commits that cost more than 4
in the order of their arrival, up to a cost of 96 at a time (`CommitAdmission`). Once four times that is waiting, a further one is refused with 429, unless it has been accepted.

A surge of cheap or shared calls for a hot object also goes by its own node's wait for a core, counted twice. Its first turns are taken
there, and no read reports them.

### One order of priority

| | Admission | Cores | Links | Disks |
|---|---|---|---|---|
| 1. Consensus | Never subject to it | Never waits for a function's turn | Has its own lane and budget | Finds at most 30 ms of reads ahead of it |
| 2. Accepted work: retries, and questions about outcomes | Eight times a flow's share | The oldest invocation goes first | Continuations go before files | The oldest invocation goes first |
| 3. New work | A flow's share | | | Refused if it would be late |
| 4. Background work | A sixty-fourth of a flow's share, for triggers, jobs and calls with `Prefer: background` | | Repair is throttled | Queues as if 2 s younger |

### Hedging

If a waiting client's call has not ended after 600 ms, its gateway starts a second attempt, and whichever commits first wins. A hedge is
background work, so a busy cluster starts none. It is also paid for by the commits that early starts save, 2 ms of CPU time a call (`SpeculationBudget`).
A refusal for overload empties that account.

### Cold nodes and health

A node that starts in a cluster with functions **warms up** once its replicas are running: it loads the newest modules and finds the leaders of 32
shards, for at most 8 s (`StartUpPreloader`). Until then it refuses invocations, and its health is `warming_up`. Its flows then have
a short backlog. For 20 s it also adds up to 300 ms to the queue that it reports (`SlowStart`), so
that its peers send it work gradually. Until it has warmed up, the node also takes back no leads, and its election timeouts are up to 5 s.

For a minute after its warm-up a node is **cold**. While it then lags by 100 ms or more, it has only one call of each flow unfinished (`NodeCongestion`). And it refuses only 20 invocations
a second at once. It holds further refusals back for up to 2 s, so that clients who resend at once leave it its cores (`ResendThrottle`).

A node is `isolated` while it suspects a majority of the holders of seven shards in eight, as when it can hear but not send. A node that merely sheds
load stays healthy, since a balancer that dropped it would only overload the others.

### A node that falls behind its peers

`NodeHealth` turns the three states below, and a peer's silence, into what that peer is asked to do.

**A swamped node** is one that is over 100 ms behind, and twice as far as its peers, because of a hot key or a slow machine. It
says so on every reply ([why](54-a-few-full-nodes-among-many.md)).

- It is sent no continuations, and is asked last for look-ups and bytes. Calls to it wait at a `InboundRpcQueue`, behind consensus.
- After a second it logs a warning and hands its leads to replicas that keep up. It takes them back, one at a time, once it has
  been well for 15 s.
- A shard that needs swamped nodes for a majority is more patient with its leader.

**A node with a slow disk** is one where two small syncs within 4 s each take 250 ms, or one takes a second. It says so on every reply, and takes no lead until it has been well for 10 s.

- It logs a warning, and hands its leads to replicas with quick disks. If that takes over a second, they elect one of themselves.
- It is asked last for look-ups.
- A shard that needs it for a majority keeps its leader, and admits less new data. Its callers wait up to 10 s for a commit.
  An invocation that has its home there, or is committing to it, is given up on after 18 s, since ending it takes longer. If its commits keep taking 3 s
  (`SlowCommitDetector`), it counts as starved: new calls that need it get 503, and those invocations are given up on after 10 s.

**A starved node** is a swamped one that gets under 0.4 of a core, as under a CPU quota or beside a greedy neighbour. It
[drops everything but consensus](78-a-starved-node-does-only-consensus.md), within about 3 s.

- It answers clients with 503, a batch each second, and its health gives the reason `starved`. It takes no files or continuations, repairs and
  scrubs nothing, and is put on standby as a witness. `./driftwood status` shows it.
- A group that has a majority without it sends it one message every 4 s.
- A shard that needs it for a majority takes no new invocations. Those that were accepted, and need that shard, are not run again meanwhile. If it is their home, they fail as
  `timed_out` after 10 s. Object requests through other nodes are still tried.
- After `cluster.lost_after`, its replicas are moved away. It stays a member, and gets its share again once it is well.
- It is well once it gets half a core, which it tests every 4 s, or after it has kept up with its peers for 30 s.

## From `placement.md`

### Where a function resumes

A **leg** is what a function does from one effect to the next, where all its reads of one object in a row count as one.
Each node learns, for each function and each of its legs, how much is read and computed (`FunctionProfiles`). At the start of a
leg that reads, the node prices its choices in time (`PlacementCostModel`) and takes the cheapest (`CostBasedPlacement`):

| Choice | It costs |
|---|---|
| Go to a holder | The continuation's bytes on the link, and the wait for a core there |
| Stay and pull | The wait for a core here, and the object's bytes on the link, less what hides behind computing |
| Go to another node, which pulls | Both. A holder's rack-mate crosses no uplink, so it is the usual overflow |

- Link speeds are measured from the bytes that cross them, within the rack and beyond it (`LinkThroughput`). Continuations count
  too, by how much longer they take than a bare question. On a link that they fill, a nearby holder wins over an idler one.
- A pull also spends CPU at both ends, which is priced by the queues there. So a busy cluster pulls for what computes much
  for each byte, such as a transcode, and keeps its thumbnails on the holders.
- For a leg of more than 5 ms, the node asks the holders how long it would wait. If they are busy, it asks the two most
  promising of a few other nodes. It goes by earlier replies for a shorter leg, for a holder that spoke within 50 ms, and
  while the waits that it hears of average under 3 ms. Every reply between nodes, of whatever kind, mentions that wait.
- A continuation that is larger than the bytes it is expected to read stays where it is. Its size is estimated from its
  changed pages, without encoding it.
- No policy ships a continuation of more than about 1.5% of a node's `memory`, since the receiver has no room for it.
- A function moves at most once on a leg. A receiver may refuse, and is then not asked again on that leg.
- A write does not move a function, since the write's bytes would have to go along.
- What a function has written travels with it until the commit (`Overlay`). Beyond 1 MiB in all, each write of over 64 KiB is
  uploaded to its holders at once, and only its ticket travels. A function whose small writes and looked-up names pass 2 MiB stays where it is.
- A move costs about 3 ms of CPU, which delays all that queue behind it. So a leg whose bytes are here leaves a long queue only for one that is half
  as long, and asks nobody whose last word rules that out. One of under 5 ms must gain another 100 ms.

The setting `placement` can replace this rule, for comparison:

| Policy | Rule |
|---|---|
| `ship` | Every leg that reads goes to the cheapest holder. So does the write of a function that has not read |
| `pull` | Never moves. It pulls from the nearest holder, ahead of the function |
| `route` | Goes once, to the cheapest holder of its first object of 1 MiB or more, and pulls the rest |

### Hot objects

An object's **heat** is how often it is opened in a second (`ObjectHeat`). Each node counts its own opens. Among hundreds of
nodes none sees many, so holders count look-ups too, and each reply says how many the whole cluster makes. At 20 a second the
object is **hot**. A surge is hot after its first 20 opens, which at 6,000 a second is within a few milliseconds.

| Who uses it | How |
|---|---|
| Admission | A hot object is a flow of its own. A call belongs to it if a string in its arguments is the object's name, or its path as a file (`HotObjects`) |
| Placement | The cost of pulling an object is divided among the runs that opened it through this node in the last second. So a node with many takes a copy as soon as the holders have any queue |
| Deputies | If an object's work would take more than a quarter of its holders' cores, it gets as many more nodes as that needs. Every gateway ranks them alike and treats them as holders, so they come to keep copies (`HotObjectServers`) |
| Copies | A hot file is copied whole, in place of any that is not hot. A node whose own callers make it hot copies it whatever the queues are. Meanwhile its functions go on being shipped, unless that would take a tenth of the link. Then they wait for the copy |
| Look-ups | Those of a hot object go to any holder, and not only to the leader |

### Cores

A **turn** runs guest code until its next effect, so a waiting function holds no thread. Turns that are expected to take
under 5 ms have a lane of their own. Others run in the order in which they are due: a second after their invocation began,
or twice its computing if that is more. So a function that visits six nodes does not join the back of six queues. A turn
keeps a more urgent one waiting for at most 50 ms, and any other for 250 ms. After that they share the core
(`WorkerPool`). If a function's short turns turn out to be long, only one or two run for each core, and its others wait, the oldest first.
While two of a function's turns wait for memory, its new runs do not begin.

### Memory

The heap is 33% of a node's `memory`. At start-up the node sizes all its budgets (`MemoryShare`) so that, full at once, they fit
in 80% of the heap that it really has, and off the heap in what that and the JVM itself leave (`MemoryPlan`). It refuses
to start if they would be too small, as under a JVM that was sized for the whole machine.

Functions get 28 to 32% of `memory`. Guest memory, call stacks, histories, arriving and leaving continuations, read buffers and waiting
clients all draw on that one budget before they allocate.

When it runs low, parked continuations are spilled to `spill/` in the data folder, up to eight times the budget. If
running functions hold it all, one that wants more waits, without keeping a worker. If no waiter would fit even once the
others had ended, the oldest evicts the youngest, whose home starts it again without counting the attempt. A parent that waits for its tasks
counts as a waiter, with their results, and a fork is evicted whole. Heaps of over a quarter of the budget are not spilled,
but take turns. Large heaps leave 15% of the budget to small functions (`GuestMemoryPool`). So a function can grow to about a quarter of a
node's memory: 200 MiB on a node of 1 GiB, and the full 512 MiB on one of 2 GiB.

The processes that prepare and compile a module are measured while they run, and hold a lease that stays ahead of them
(`ChildProcessJob`). They use what the plan leaves over off the heap, and borrow up to 80% of the functions' budget (`CompilerMemory`).
That allows one module about 1,080 MiB on a node of 3 GiB, 650 MiB on one of 2 GiB and 230 MiB on one of 1 GiB. Preparing
`thumbnail` just fits in the last, and 64 MiB of code in the first.
A node of 512 MiB allows 44 MiB, which is enough only for a few KiB of code.
A module that needs more than its node allows is refused with 400. If the memory is merely in use, the deployment waits, and
gets 503 after five minutes.

What a function writes waits on the JVM's heap, which is smaller than the budget, so each byte of it costs four until it is
uploaded or committed. It is never spilled. A file is held once as it grows and again as it is saved: give nodes 2 GiB for files of over 24 MiB.

### Shared computing

With `reuse = on`, invocations of one function version share their computing for as long as they have looked at the same
things (`PrefixSharing`). A **look** is a question that a function asks about its own inputs (`OwnInputQuery`): the value of one
argument, the extension of a name, the names of all the arguments, the time, or a random byte. So callers who want the same
thumbnail under different names share everything up to the moment when `thumbnail` reads `output`.

- From the second such call that a node sees, one call **leads**. Just before its first look at something in which the others
  may differ, its continuation is sent back to that node, as a **prefix**. A prefix also ends before the first write.
- Each of the others resumes a copy of the prefix with its own arguments, seed and time. Those that agree on the next look as
  well share the next stretch in the same way.
- A call that arrived after the leader began first repeats the leader's look-ups, and takes the prefix only if it finds the same
  versions. A call that is run again after a conflict shares nothing.
- Each call has its own record and makes its own writes, under its own grants. Its reply says `"reused": true`, and its
  `cpu_micros` includes the shared part. Callers whose grants to read differ share nothing.
- A leader goes ahead of other work. If it goes to a holder that has the same work done, it repeats the look-ups there and
  brings the holder's prefix back instead.
- When many calls write the same bytes, of up to 64 KiB, each shard keeps them once, and the later writes carry only their hash
  (`ContentDeduplicator`).

Nothing is shared after a look at the time or at randomness, or after a listing. Nor is a stretch that computed for under 1 ms,
or a state of more than 768 KiB.

## From `triggers.md`

### When something fails

| What happens | Then |
|---|---|
| The node is busy | The event waits on disk. It is background work, which gets a sixty-fourth of what a flow of callers gets at the same queueing delay. A long backlog adds about 200 ms to callers' waits |
| A shard that the function needs is down | That event waits, for as long as it takes, and the events behind it go on. Only later events of the same object wait with it. In each shard, a trigger runs at most 16 invocations, and at most 1,000 more that were accepted can wait for another shard. Beyond that, its events in that shard wait too |
| The platform fails the invocation | A new invocation is sent, after 1, 2, 4 and up to 32 s. The seventh failure is listed |
| The function fails | It is listed, with its code and its invocation's id. `writes` and `unlisted_writes` are empty, except in a failure from format V37 |
| The trigger feeds itself | The write that would start the second round is listed as `trigger_loop`, and nothing is invoked. The same goes for a loop through other triggers, and for the ninth trigger in a chain. Other triggers still act on that write, but if what they write closes a loop again, it is listed for every trigger. So triggers on one prefix that all write under it do not multiply |

A failure that is sent again is a new invocation. Sending a `trigger_loop` again runs one more
round. Every failure is kept until it is sent again or discarded. `dropped_failures` counts only those that format V37 dropped before an upgrade.

### Limits and metrics

A cluster has at most 256 triggers and jobs, of which one key may make 32. One more gets 507. A body has at most 8 KiB. An event takes about 80 bytes beside its object's name, on each holder. Backlogs and failures are bounded
only by the disks, like the objects that made them. Arguments that exceed 64 KiB once they are filled in are listed as `arguments_too_large`.

Each node reports the shards that it leads, by `trigger`. Add up the counts, and take the greatest age.

| Metric | Meaning |
|---|---|
| `driftwood_trigger_backlog` | Events that are waiting or running |
| `driftwood_trigger_backlog_age_seconds` | How long ago the version at the head of the queue was written |
| `driftwood_trigger_failures` | Listed failures |
| `driftwood_trigger_unmatched` | Events that wait for the catalog. It has no `trigger` |

### How it works

```
 writer                        the object's shard                     its leader
   |  write + matching triggers  |                                       |
   |---------------------------->| one command: version + event          |
   |                             |<--- accept (id routed to the object) -| TriggerDispatcher
   |                             | one command: event runs + record      |
   |                             |<--- outcome --------------------------| the attempt
   |                             | one command: record ends + event gone |
```

Each shard has a transactional outbox (`Outbox`). A writer matches its key against the triggers in its leased copy of the catalog, and the
command that makes the version queues one event for each match. A write that matches nothing costs nothing more. A writer that has no
lease goes ahead, and queues an unmatched event, which the shard's leader matches once it can read the catalog (`OutboxMaintenance`).
Nothing says whether such a write came before or after a replacement, which is why a prefix can only widen. A prefix that format V37 replaced still covers the unmatched events that V37 queued.

The leader's `TriggerDispatcher` sends an invocation for each event, with an id that is
routed to the written object. The invocation's home is therefore the shard that has the event, and
one command both accepts it and takes the event. There is no acknowledgement that could be lost. `TriggerDeliveries` has the whole argument.

`TriggerSimulationTest` runs the real outbox, ledger and dispatcher under late and repeated commands, deposed leaders, splits and records that
expire at once, and notices five breakages. `./driftwood chaos --traffic triggers` checks a real cluster, as promises.md describes.

## From `jobs.md`

### What you can rely on

- **An object that existed before the `PUT` began gets one invocation,** through crashes, moves, splits and pauses, even if it is
  overwritten meanwhile. The function sees it as it is then. One that is deleted first is left out, or is found missing.
- **An object that is created after the `PUT` has returned gets none.** So a job never meets its own outputs, even under its own prefix.
- **Failures, retries and rights are a trigger's.** A job can do no more than the key that started it, whoever changes it.
- **It is background work.** It uses the cores that callers leave idle. While a node serves callers, all jobs together have one invocation in flight for each of its cores, for half of the time.
  `rate` also limits how many invocations begin in a second.

Jobs count towards the limit on triggers, and have their metrics, with `jobs/NAME` as the `trigger`.

### How it works

Nothing is listed. Each shard walks its own names in order, and keeps at most 256 of them in its outbox, from where they are
delivered as a trigger's events are. So an invocation starts on a holder of its object. The cursor moves in the
command that queues the events, and after a split each half goes on from it.

No clock decides what was there at the start. Each shard has a **generation**, and each object records the one in which it was created. Starting
a job raises every shard to a new generation, and the job takes the objects of earlier ones. `Walks` has the whole argument.

## From `renditions.md`

### How it works

```
 browser       any node                 source's shard        owner (one holder of the source)
    |-- GET -->|-- which version? ----->|                     |
    |          |-- the rendition of that version ------------>| a file? else invoke the function,
    |<-- 200 --|<-- bytes ------------------------------------| once for all who are waiting
```

A rendition's id is a digest of the function's module and limits, the arguments, the setting `reuse` and the source's version, so nothing is ever invalidated.
Deploying the same module again, or going back to an earlier one, keeps its renditions and their ETags. The
function is given exactly that version, even if the source is replaced while it starts. `Renditions` has the whole argument.

A rendition is not an object. It is one unreplicated, checksummed file on its **owner**, which is one of the source's three holders.
So S3 can neither read nor forge it, no trigger fires for it, and it needs no shard but the source's. If the owner is down, its disk has stalled, or the
file is lost or damaged, the rendition is computed again. Every node also keeps those that it serves most in memory, for 45 s.
The index of a node's files is on its disk, so their number does not depend on its memory. If the index is damaged, the node starts with none.

| A file is removed | When |
|---|---|
| Its source has been deleted or replaced | Within a minute |
| Nobody has asked for it for `renditions.keep` | 30 days by default |
| The node's files exceed `renditions.cache` | The least recently used first. The default is a tenth of the disk |
| The disk has less than twice `store.disk_reserve` free | Likewise, within a second |

A contact sheet whose list still exists is no longer served once one of its photos is deleted, but its file goes only by age or by quota.

`driftwood_renditions_computed_total` counts the computations, and `driftwood_renditions_cached_bytes` is the size of a node's files.
Each computation is an invocation whose id starts with `rendition-`.

## From `functions.md`

### Forking

A continuation is a value, so it can be resumed more than once. `dw_fork` runs a task for each of N items. Each task starts from a copy of
the function as it is, goes to its own data, and returns bytes. The function waits, and gets the results in order.

```c
static dw_bytes first_byte(size_t index, void *context) {
  const char **names = context;
  return (dw_bytes){dw_map(dw_open(names[index]), 0, 1).bytes, 1};
}

dw_bytes *results = dw_fork(count, first_byte, names);  // results[i].bytes and results[i].length
```

The result is the same as running the tasks in turn from that copy, which is what `./driftwood run` and a busy node do. Otherwise up to
eight run at once.

- A task may use anything in memory and any open object. What it changes in memory or in `/tmp` is seen by nobody, and what it prints is added in order.
- Tasks only read. A task that writes, forks or exits fails the function, and so does any other failure of a task.
- A fork has at most 256 tasks. Each returns at most 4 MiB, and all together 64 MiB.
- Their CPU time and their effects count against the function's limits.
- A task that is lost with its node is run again alone, on the node of the function itself, so one that kills its node cannot travel on killing others.

In the trace, `task` says which task made a hop, and the console draws the branches.

### Deploying and deleting

A new version takes over only once it can run at full speed on any node. Until then the older version serves.

1. The node that got the request checks the module, prepares it so that it can pause, and saves it. It prepares two at a
   time, in the order of their arrival, and refuses a module that takes over five minutes in one step or ten in all.
   A step may use a minute of CPU time, and half a minute more for each MiB.
   Large modules have longer, and a queue of their own.
2. The node with the shortest queue compiles it to native code. That takes a few seconds for a small program, and about a
   minute of CPU time for each MiB of code. If that node fails, another starts again. Code that is deployed already, under any name and
   with any data or resources, is neither prepared nor compiled twice.
3. The node that got the request runs the start-up, and saves the image.
4. The name is pointed at the new version in the catalog, and the request returns once no node would start the old one.

`./driftwood deploy` shows these steps. A deployment goes on if its client leaves, for up to an hour, and sending it again joins
the compilation that is under way. It never undoes a deployment or a deletion that was sent after it: it ends in 409 instead.
It keeps the grants and each limit that it does not name, and also ends in 409 if those change while it is under way.
If the compiler rejects the module, the function is deployed on the JVM engine, and its `compile_error` says why.

The last ten versions are kept, and `./driftwood versions NAME` lists them. `./driftwood rollback NAME` brings back the one that the present one replaced, with its
number, limits and grants. That takes a little over 2 s, compiles nothing, and finds that version's renditions still cached. Each rollback goes back one more step. `--to VERSION`
names any kept version, and is safe to repeat. Deploying the same module with the same settings adds no step.

`./driftwood undeploy NAME` deletes a function with all its versions. Invocations that were accepted still end, and their ids still get their answers.
A module is collected about half a minute after the last kept version and the last unfinished invocation have stopped using it, provided
that every shard can be asked. Nodes then unload it, and the store frees its files as it does those of any deleted object.

### The engines

Two engines run the same prepared module, give the same bytes, and resume each other's continuations. A node's
`engine` setting chooses.

- **`jvm`** needs nothing more. But after every start a node spends half a minute of CPU time compiling the codecs, and
  they are several times slower until then. A function that is too long for one JVM method is split into several.
- **`native`**, the default, runs code that clang made from our translation of the module to C, when the function was deployed.
  The result is kept in the store, so a node that joins or restarts is at full speed on its first call. Every node loads the
  newest 16 functions within seconds, before it is asked for them. Only nodes that have clang, lld and C's headers (`clang-19`, `lld-19`
  and `libc6-dev`) compile, and the rest run what they make. A node that lacks one says so when it starts, and in
  `driftwood status`.

A `native` node falls back to the JVM engine only for a module that has no native code for its kind of processor. That happens
if the compiler rejected the module, or if no node of that kind could compile when it was deployed, and then it is compiled as
soon as one can. A run that reaches its CPU limit on that fallback fails as the platform's `slow_engine`, and not as `cpu_limit`.
`driftwood status` names the nodes that have fallen back, and `driftwood_modules_fallback` counts their modules.
