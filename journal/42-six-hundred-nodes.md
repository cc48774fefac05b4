# Six hundred nodes

## The problem

Nothing larger than 24 nodes had run. We read the system for whatever grows with the cluster, and then ran 12, 48, 152 and
600 nodes on separate machines. [docs/capacity.md](../docs/capacity.md) has the figures, and names the runs A to F.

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
too little, and hundreds of invocations had no outcome within 30 s. That is not mended. The same nodes
with C1 alone held 15,000 a second within a minute of starting.

## Why 40,000 a second was missed

`sample` costs 9 core-ms among 12 nodes and 23 among 600, so 800 cores are full at about 30,000 a second, and late before that.
The profile at that rate is flat: applying entries 20%, sending them 8%, syncing logs 7%, sockets 9%, guests 4%, and searching
for leaders too little to show. The large cluster had less to share. A shard saw 12 invocations a second against 50 in E, and an entry
held 1.3 to 1.5 commands. Its machines were also slower and more crowded, and we could not separate the two.

Fewer shards would share more, but ten replicas a node is already the least that balances and repairs well. One log for each node,
shared by its groups, would remove most syncs and appends, and would mean leaving Ratis. Neither was tried. On nodes of 8 cores,
23 ms is a fifth of the 120 that a request may take.

## Open

F refused thumbnails with cores to spare, and D, 40 minutes of commits earlier, did not. The share was near that of the most popular photo, 7%,
and fell while the rate rose. We suspect that photo: a gateway calls an object hot at three reads a second of its own, which
among 600 is 1,800 in all, long after three holders are full. Until then its queue counts against the whole function, and
copies spread slowly. Holders see the true rate, and could say so in their quotes.
