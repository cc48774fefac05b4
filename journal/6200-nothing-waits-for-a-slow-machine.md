# Nothing waits for a slow machine where a quick one would do

> Decision, [load](areas/load.md).

## The problem

[The rule of entry 3930](3930-a-slow-machine-gives-up-its-leads.md) missed a node that was stopped for 60% of the time, and one whose every wake-up and sync took ten times as long as its peers'. Neither lost a lead in 37 s. And a lead was only one of five ways to wait for such a node.

| Who waited | Why | The rule now |
|---|---|---|
| Every caller of its shards | It timed only its rounds of witnesses. Those begin only while its process runs, and are mostly other nodes' time | It adds its syncs, and the lateness of a timer. It is slow at twice its peers' median and 20 ms more, in five of six seconds. Its leads go to the quickest voter |
| A leader, for a commit | The spare follower changed only when an entry was overdue, which on a busy node is after 200 ms | The follower that reports a clearly longer time is the spare |
| A leader, for a read | The voter that had once answered first was asked alone for good, with 550 ms of patience | A slower one is dropped. After 20 ms and twice the leader's own time, both are asked |
| A stranger, for a read | It asked the map's preferred leader, which still answers as a follower | A slow node is asked last |
| Any node, for a round | Witnesses were ranked by their last call, so one lucky answer promoted a slow one | They are ranked by a moving mean |

Only a node at four times its peers' median is sent no functions, as before.

## The figures

Ten nodes shared five cores of a busy machine, with the quick compiler only, at 50 routed calls of `sample` a second. Every reply was checked, and 200 outputs of each run. A preloaded library replaced the logs' syncs with a delay.
The times are from 12 to 37 s after the fault began, in ms, of calls that neither arrived nor ran on a slow node. The versions ran in turn.

| Fault | | Median | 90% | 99% | Look-up, 99% | Commit, 99% | CPU a call |
|---|---|---|---|---|---|---|---|
| Wake-ups and syncs take 15 ms on one node, 6 on another, and 1 to 2 on the rest | Before | 73, 72 | 140, 131 | 215, 216 | 98, 85 | 176, 163 | 50, 49 |
| | Now | 61, 60 | 99, 98 | **147, 137** | 44, 45 | 103, 91 | 46, 48 |
| No slow node, in the same runs | Before | 76, 73 | 123, 110 | 247, 154 | 50, 39 | 152, 109 | 55, 52 |
| | Now | 66, 56 | 102, 88 | 201, 141 | 44, 30 | 100, 96 | 49, 52 |
| One node is stopped for about 60 ms of every 100 | Before | 34 | 89 | 175 | 79 | 147 | 41 |
| | Now | 23 | 45 | **86** | 13 | 65 | 43 |

That is two runs each and one, where three were wanted. The new side also had that day's other changes, among them placement that waits for no quote, so **its medians are not this change's alone.**
An earlier form without those gave 51, 79 and 120, against 58, 118 and 211, with the witnesses' syncs not delayed. Before its leads had moved it gave 50, 97 and 173, against 59, 103 and 212. So the leads are about half of the gain. The other four rules were not measured apart.

The node of 15 ms gave up its leads after 5 and 6 s. The one of 6 ms kept them. No lead moved while all ten nodes went through delays of 8, 2 and 15 ms, in a form that counted a wake-up once.

## Wrong guesses

- The first limit was twice the peers' time *plus* 20 ms, with syncs weighted by their length. A few long syncs then put the same floor under every node's figure, and the verdict took 13 s.
- The first library delayed only `fsync`. Ledgers, votes and witnesses' records are written with `O_DSYNC`.

## What it costs

- Leads move for smaller differences, and each move is an election. Load counts as shared only if it slows nodes within a factor of two, and within 4 s, of each other. A node takes none back until it has been within 1.5 times its peers' time for 15 s.
- Quick nodes do more of the witnessing. One of ten made up to 126 syncs a second, where the most had been 73.
- A slow follower is always behind, so it has more to catch up when the other fails.

`PeerTableTest`, `WitnessLinkTest` and `SlowMachinesTest` hold the rules. None shows the shorter patience with one voter, which only a clock could.
