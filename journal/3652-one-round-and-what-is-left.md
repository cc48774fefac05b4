# One round for every commit, and what a call still costs

> Decision, [invocations](areas/invocations.md).

## What a call costs

`call_cost.py`, without `Prefer: first-send`, on two clusters of six nodes that shared four cores of a machine at a load average of 150 to 320. They took turns, for four windows of 10 s. No answer was wrong.
The new nodes, at 6dcf519f, had warmed up for less long, so the compiler's time is also shown taken out. That commit has other changes to the cost of an entry too, so only the counts belong to entries [3650](3650-holders-remember-an-early-run.md)
and [3651](3651-finish-rides-along.md) alone.

| Calls a second on each node | | a37c69a0 | Now |
|---|---|---|---|
| Routed, 20 | Entries, requests | 2.0, 16.4 to 16.9 | 1.0, 11.4 to 11.7 |
| | CPU, ms | 16.2, 16.6, 14.5, 16.5 | **18.7,** 13.0, 12.2, 15.3 |
| | Without the compiler | 15.3, 15.1, 13.9, 14.9 | 13.7, 11.3, 10.7, 12.5 |
| | Median wait, ms | 32, 24, 14, 17 | 26, 16, 10, 13 |
| Plain, 10 | Entries, requests | 3.9, 30.0 to 30.9 | 2.1, 20.8 to 21.0 |
| | CPU, ms | 28.5, 27.2, 28.7, 28.9 | 24.2, 19.9, 21.0, 25.6 |
| | Without the compiler | 26.9, 26.7, 27.4, 26.6 | 19.9, 17.5, 18.1, 21.2 |
| | Median wait, ms | 43, 31, 24, 30 | 23, 16, 16, 23 |

**The aims of 0.4 and a half are missed.** Without the compiler the ratios are 0.75 to 0.90 and 0.66 to 0.80. Two earlier windows were void, since the functions were not deployed yet. A third, on cold nodes under a second load, gave 32 and 60 ms.
No profile was taken, and 33 calls a second did not fit these cores.

A routed call has no entry left to lose. Of its 11.3 requests in one window, 4.1 went to witnesses, 2.2 were Raft's, 1.5 kept the note, 1.1 asked for a term, 0.8 proposed, and 0.5 were queries. The claim, which a result that went
straight home would save, was 0.3. So the next gain is in the one entry, and not in the protocol around it.

On a quiet machine, with six nodes at 33 routed calls a second each and 70 s of warm-up, 4b0cb566 took **0.74 of a37c69a0's CPU and 0.75 of its wait.** These are the last windows of three alternating runs. No call was wrong.

| In ms | a37c69a0 | 4b0cb566 |
|---|---|---|
| CPU | 17.25, 16.62, 17.03 | 12.62, 12.40, 12.53 |
| The same in each run's first window | 21.4 to 22.5 | 17.1 to 18.4 |
| Median wait | 13.6, 13.1, 13.0 | 9.8, 9.7, 9.8 |
| p99 | 25, 22, 27 | 19, 18, 21 |

## One round

`RunCommit` had a direct round and a staged one, each with its own handling of failures. It now has one: plan, stage the other keys, decide at a key's shard or at home, apply, and finish. The commands are the same.
A commit that saves a continuation would be that round with one more staged key, and a Finish that ends nothing. Renditions wrap the effect handler through `Feature`, and `ArchitectureTest` keeps them out of its packages.

## What was not built

Acceptance, commit and key queues were to shrink from 6,754 lines to 4,500. They have about 6,600 in the classes that were counted, and new ones add about 750. These were read and reasoned about, and not tried.

| Step | What stands in the way |
|---|---|
| Always decide at a key | Its plan must hold the names and the ending, which together can exceed an entry. `Decide` and its recovery must stay for old logs, so about 60 lines would go |
| Always decide at home | A row needs its number from home first, which gives a plain key its third entry back. Direct rounds must stay for old logs |
| One lock table for all writers | Turns are already one queue at the leader, oldest first. `WriterGap`, reservations and `StagedRowWait` exist because a plain write asks for no turn. To delete them, the leader must hold such writes back before it proposes them, in every put's path |
| Triggers and notices out of `home` | They change in the same command as the record, so they need a hook in the ledger. The effect handler's packages know neither |

I would do the third next, with `TravelTest` and the slow commits among blind appends as its judges.
