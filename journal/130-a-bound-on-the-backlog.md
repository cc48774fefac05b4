# A bound on the backlog

> Decision, [load](areas/load.md). What keeps a cluster that restarts into load from accepting too much? A bound on unfinished invocations, by what has lately ended.

## The problem

When all ten nodes of `./driftwood chaos --storage 9` restarted into load on one machine of eight cores, the cluster accepted far more than it could finish. Messages waited 100 to 800 ms
for a thread, each node held 100 to 250 attempts, and their commits ran out of patience. The retries kept it so for over a minute. Even giving up was late, which broke the first promise.

Admission saw the lag. But its buckets count what a call costs on a warm node that has its cores to itself, so the trickle that it always lets in was more than the whole load.
[Slow start](101-a-node-starts-slowly.md) counts open calls, so an async send escapes it as soon as it is accepted. And a compute node that could not yet read the catalog took that for a cluster
without functions, skipped slow start, and accepted 300 invocations by itself. The witnesses were suspected too. We left them alone, and the collapse is gone.

## The choice

`BacklogLimiter` counts each flow's sends at their gateway until they end, and allows four more than have ended in the last 2 s. It needs no estimate of cost.

| Option | Verdict |
|---|---|
| A fixed bound on a node's attempts | 10,000 must be able to park on stalled disks. By argument |
| A congestion window | Calls that wait for a dead shard would hold it shut. By argument, in entry 101 |
| The bound whenever messages wait 10 ms | A burst makes its own lag, and must be served in full. By argument |
| Only on a cold node or with an overdue invocation, by the latest lag | Built. One campaign refused ten calls of a burst on cores that had room, probably for this reason |
| **The same, by the lag's mean over a second** | Kept |

Two smaller changes go with it. A send that has not been proposed within 5 s is refused, since its client's 30 s are already running: one had waited 39 s for its outcome. And a download of up to
4 MiB has one deadline. With [30 s for each MiB](46-a-full-link-is-not-a-slow-holder.md), such downloads took up to 35 s in these campaigns. They are now broken off instead.

## The figures

Each cell is one run on a virtual machine of eight cores. The schedule of a seed repeats only roughly.

| `./driftwood chaos` | Before the newer admission and slow start | With them | With the bound | And the compute node mended |
|---|---|---|---|---|
| `--storage 9 --seed 333` | ANSWER 117, FINISHED 395, ISOLATED, PROGRESS | ANSWER 115, FINISHED 596, PROGRESS | FINISHED 76 | FINISHED 3. In another run, ISOLATED |
| `--storage 9 --seed 334` | ANSWER 1, FINISHED 9, PROGRESS | | FINISHED 1, EXPLICIT 10 | FINISHED 8, EXPLICIT 3 |
| `--storage 9 --seed 332` | ANSWER 8, FINISHED 169, PROGRESS | ISOLATED | Kept | Kept |
| [The overload campaign](96-the-time-starts-again-after-an-outage.md) | FINISHED 12, PROGRESS | | EXPLICIT 14 | EXPLICIT 11 |

What was left of FINISHED had been accepted before the restart. [Entry 131](131-short-outages-and-restarts.md) deals with that, and has the last campaigns.

## The simulator's misses of isolation

`PREDICTABLE_WRITERS` missed isolation on nearly idle cores in 9 of 2,000 schedules, always by a call that admission had shed. **The simulator was wrong.** Its quick functions spent about 25 ms and reported
500 to 770 ms, which admission believed. With a true report, none of 2,000 misses, and the check is unchanged.

In `LONG_OUTAGE` admission was wrong. One request that waited out the debt of a dear one counted as a standing queue, and made its flow shed. That now takes two.
