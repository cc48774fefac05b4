# Six hundred nodes

> Decision, [replication](areas/replication.md). What breaks at 600 nodes? Not what we expected: the client, the search for leaders and the JIT.

## The problem

Nothing larger than 24 nodes had run. We read the system for whatever grows with the cluster, and then ran 12, 48, 152 and
600 nodes on separate machines. [docs/capacity.md](../docs/capacity.md) has the figures, and names the runs A to M.

## What we expected to break

| Suspect | What we found | What was done |
|---|---|---|
| Founding 2,400 groups at once | 14 s. Each node fetched the map from all three seeds, which encoded it anew under a lock | Changed beforehand: one fetch, of a copy that is kept ready |
| The map and its gossip | 115 kB once. Elections and crashes change no epoch | Nothing |
| Witnesses, liveness, threads, metrics | None grows: five witnesses, no probes at rest, 121 threads, no label for a peer or a shard | Nothing |
| A connection for each lane and peer | 734,000 in all under load. By reading: the listener would close a lane that was idle beside a busy one, and the caller take that for a failure | The caller closes each idle lane itself |
| Function names behind one shard | Two look-ups a second from each node. When they are slow, callers now share one | Nothing more: answering from an old name would break what a deployment promises |
| Marks and remembered writes | A row or two for each pair of shards | Nothing |

The mesh stays. A relay would add a hop to most calls to save descriptors, and handshakes were under 1% of a warm profile.

## What did break

**The client, first.** In C, 15,000 a second was late, and so was the 10,000 after it, with a median of 1.9 s. We took it for a
cluster that could not recover, but the nodes' own mean was 0.13 s. The JDK's HTTP client walks through its idle
connections at each request. Against a fake node that stalls once for 3 s, one shared client never got back above 11% on
time, and one for each node was at 100% in the next step.

**Merged histories, second.** The checker reported 59 invocations of D that nobody could tell the end of. Each had been asked for, and
answered, a few milliseconds before the first part's audit began. A merged history now has one audit that spans all parts.
Each part also passes when it is checked alone.

**Searching for leaders.** Four slow machines of D fell behind for a minute, and their logs said that they could find no leaders. A
node among 600 needs 2,400 of them. Each search asked three replicas, gave up after 100 ms, and asked again while the first
questions were still out, so a slow node made itself slower. Now the first search asks only the preferred leader, and none asks
a node that owes an answer. F had no such episode, and 99.8% on time under churn against 93.3%. That proves little: its rate
was lower, its machines were others, and its clients had begun to prefer the less busy of two nodes.

**The optimising compiler.** F began with C2, which [pays after two minutes](37-who-gets-the-optimising-compiler.md) on two
cores. On 1⅓ slow ones, under load from the first second, it took 48% of the CPU, and the cluster never got there. Admission refused
too little, and hundreds of invocations had no outcome within 30 s ([54](54-a-few-full-nodes-among-many.md)). The same nodes
with C1 alone held 15,000 a second within a minute of starting.

## Why D and F missed 40,000 a second

`sample` cost 9 core-ms among 12 nodes and 23 among 600, so 800 cores were full at about 30,000 a second, and late before that.
The profile at that rate is flat: applying entries 20%, sending them 8%, syncing logs 7%, sockets 9%, guests 4%, and searching
for leaders too little to show. The large cluster had less to share. A shard saw 12 invocations a second against 50 in E, and an entry
held 1.3 to 1.5 commands. Its machines were also slower and more crowded, and we could not separate the two.

Fewer shards would share more, but ten replicas a node is already the least that balances and repairs well. One log for each node,
shared by its groups, would remove most syncs and appends, and would mean leaving Ratis. Neither was tried. On nodes of 8 cores,
23 ms is a fifth of the 120 that a request may take.

F also refused thumbnails with cores to spare, by about the share of the most popular photo. A gateway called an object hot at
three reads a second of its own, which among 600 is 1,800 in all, long after three holders are full.

## The second visit

H had [holders that say what is hot](58-the-holders-say-what-is-hot.md), [swamped nodes that step back](54-a-few-full-nodes-among-many.md)
and cheaper calls. It held 65,000 a second, and refused no thumbnail until its cores were full. Its machines were also faster than
F's, so we cannot say how much each change gave.

**We had blamed the cluster's size, and that was mostly wrong.** Twelve nodes that were crowded like the 600, on slow machines and still compiling,
took 19 core-ms for a `sample` (G). Six hundred took 15 at 40,000 a second and 10 at 65,000. A busy group puts more commands in each
entry, so the cost falls as the rate rises, and dividing the cores by the cost at a low rate understates the limit. The shared log is not needed.

**The compiler decides the first minutes.** It took a third of the CPU in H's cold start, and 14% three minutes later. Run I was on the same machines a quarter of an hour later,
with [less inlining](62-cold-code-wants-huge-pages-and-little-inlining.md) among 30 other commits. At 20,000 a second it had 88% on time against 4%.

**A clean history is not enough.** When H was restarted into full load, nine invocations were pending after 30 s, and its history
kept every promise. Eight were not among its 2%. For the ninth the checker began to count at the first reply, which came after 34 s. The
nodes' count of invocations that were answered 202 showed them all, so read both. The checker now counts that wait, and fails that history.

**L repeated the restart** on a later commit and on slower machines. None was pending, but 0.3% of accepted invocations timed out. Its
logs held 42 exceptions that the Java code cannot throw: C2 had removed a lock (journal 63).

## Open

- In the first 20 s of such a restart, gateways accept more than the cluster can finish in time.
- Thumbnails lose 18% between 12 nodes and 600, where 15% was the aim.
- With a majority back, a shard in H failed writes for up to 15 s more. We suspect the cold node that had returned, and have not looked.
- Among 600 nodes a thumbnail at saturation sends three questions about placement, where `sample` sends none.
