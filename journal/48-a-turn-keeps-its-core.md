# The oldest function goes first, and keeps its core

> Decision, [load](areas/load.md). In what order do functions get a core? Oldest first, and each keeps it for a while.

## The problem

Goodput ends where 1% of calls take over a second. In a saturated reference lab the median wait was 308 ms and the p99
1,138 ms, and contact sheets had the longest tail, though most of that time a sheet was not computing.

## A wrong guess

A turn was due at three times its function's computing so far, which is close to shortest first. That puts each of a
sheet's six legs further back than the one before. So we ran the oldest invocation first, and switched between the two
orders on one warm lab. It made no difference that we could see:

| p99 wait, ms: all calls / sheets | 129 a second | 145 a second |
|---|---|---|
| Shortest first | 515 / 662 | 476 / 591 |
| Oldest first | 478 / 601 | 536 / 692 |

The order of a queue matters little if nothing stays in it. A turn gave up its place after 50 ms, and carried on beside the
next. So a busy node ran six turns on two cores, each at a third of its speed, and a sheet paid that six times.

## The options

These come from a throwaway simulation, and not from the lab: 12 nodes of 2 cores, the reference mix with the CPU times of
that day, four seeds of 100 s. Each cell is the mean of their median and p99 waits, in ms.

| | 195 a second | 210 a second |
|---|---|---|
| Shortest first, sharing after 50 ms | 138 / 841 | 173 / 1,079 |
| Oldest first, sharing after 50 ms | 144 / 808 | 185 / 1,054 |
| Shortest first, keeping the core for 500 ms against later work | 132 / 798 | 171 / 997 |
| Oldest first, keeping it for 250 ms | 148 / 704 | 207 / 860 |
| Oldest first, keeping it for 500 ms | 151 / 696 | 210 / 842 |

Neither change does much alone. The simulation agrees with the lab on the first two rows, which is why we believed the rest.

## The choice

Oldest first, and a turn keeps its core for 250 ms against work that is due later. More urgent work still starts beside it
after 50 ms. A function that computes for over half a second is due later than that, so it never holds others up for long,
and turns of under 5 ms keep their own lane.

The cost is the median near saturation, which rises by a fifth in the simulation. The old rule was replaced by "placement:
price a pull by the queues at its two ends, ask fewer nodes, and run the oldest function first" and "invocation: a turn
keeps its core against work that is due later".
