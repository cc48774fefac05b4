# A node starts slowly

> Decision, [load](areas/load.md). What keeps a restarted node from answering late? A limit on open calls that keeps doubling, far more than a warm-up.

## The problem

A node that has just started runs in the interpreter, and is many times slower than its forecasts say. It accepted seconds of work before any queue showed, and to its peers it looked like
the idlest holder. It reported ready all the same. So did a compute node that could hear but not send.

## Every node restarts

`bench overload --rows restart`, on six nodes of one core, at 61 calls a second. Each cell has a run on each of three machines.

| | Succeeded, but not on time | The longest wait, s | Seconds until 99% are on time |
|---|---|---|---|
| Before, with the old admission | 266, 396, 329 | 9.3, 19.8, 12.8 | 14.4, 23.9, 19.0 |
| The new admission alone | 438, 372, 474 | 11.4, 10.1, 13.3 | 19.8, 14.4, 18.4 |
| With a warm-up alone | 351, 442, 345 | 10.0, 13.6, 8.6 | 15.4, 18.4, 12.4 |
| With slow start alone | 7, 10, 6 | 3.8, 5.9, 3.7 | 10.5, 11.1, 7.0 |
| Both | 7, 6, 6 | 3.6, 4.9, 3.4 | 11.1, 10.8, 9.6 |
| Both, with no call let in before the warm-up has ended, and no surcharge | 4, 1, 0 | 1.4, 1.1, 1.0 | 12.7, 11.0, 9.6 |
| The same with the surcharge, on later code | 13, 6, 24 | 1.6, 1.7, 2.0 | 15.8, 12.0, 20.2 |
| The same in 3 racks | 3, 3, 12 | 1.1, 1.2, 1.4 | 11.6, 10.9, 18.1 |
| In the end, in 6 racks | 16, 3, 1 | 1.5, 1.3, 1.7 | 16.9, 11.8, 12.2 |

**The wrong guess was that the warm-up would do the work.** The limit on open calls does, and it refuses no more calls than were refused before. The warm-up buys only the last step: the one call on each
node that waited seconds for elections and for its module. It compiles little, since that would take running functions that nobody asked for, or writing records. Real calls, a few at a time, do it better.

The limit was first a congestion window, which grew with quick calls and halved with slow ones. It was dropped before it was measured: one call that waits for a dead shard would have held it shut.

## One node restarts

The other five took 53 calls a second while it came back, three times on each machine. Without a surcharge on its queue, 8 to 52 calls were late each time, 149 in all, and the longest took 8.8 s. With 300 ms, falling
over 20 s, two were late in all, and the longest took 1.2 s.

## Health

A node is `isolated` if it suspects a majority of the holders of seven shards in eight. That goes by the calls that it makes anyway, so it costs nothing at rest, and asking probes the suspects, so a node that
its balancer has dropped finds out when it is well. An idle node learns of a cut only as fast as its gossip fails. A probe of our own would be quicker, but would wake [sleeping groups](44-quiet-groups-sleep.md).

## An open failure

`chaos --seed 201 --minutes 4 --faults kill,kill_all,power_loss_everywhere,churn,cut_one_way,pause` restarts the whole cluster five times, some of them back to back. It breaks FINISHED: in two runs, 209 and 24 invocations had written and then
timed out. Without this work it breaks it too, 15 and 97 times, so the runs vary too much to say whether slow start changes that. It might make it worse: refused clients pile up, and an async call is open only until it is accepted, so the limit hardly
holds those back.

## What it costs

- A restarted node refuses a burst for some seconds even if the cluster is idle. One that cannot become ready refuses invocations for 20 s.
- A node that starts in a cluster without functions skips all of this, so that new clusters and tests start as quickly as before. It is just as cold.
- Object requests are not limited.
