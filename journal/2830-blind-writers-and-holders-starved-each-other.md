# Blind writers and holders of turns starved each other

> Bug, [invocations](areas/invocations.md).

**Found by** tracing `chaos --seed 28001` on eight cores, with a line for each acceptance, turn and step. Of its 19 calls that failed with a majority we read ten.
Six were blind appends, which cannot conflict at all. The others had lost a key although they had its turn, two of them with a reservation.

**Cause.** Two mechanisms ordered a key's writers, and neither knew of the other. Holders queued at the leader. A blind writer polled the reservation for 3 s, aborted a round after 1 s, and then reserved the key for 1 s, which replaced the
holder's reservation. With commands of most of a second, each of those times ran out in the middle of a healthy commit. The writer also had only 6 s for all its tries, as if its shard were silent.

**Fix.**

- A blind writer that is held up asks the key's leader. All such writers share the gap after the current turn (`WriterGap`), and gaps and turns alternate. The queue no longer watches for writers' reservations.
- Each send of a deciding write has its own patience.
- While commands take 0.2 s, and a key has lately had such a writer or a spoilt turn, every turn reserves it.

Failed calls in [the simulator](2650-the-simulator-could-not-see-slow-commits.md), of 1,200 sent, of which half append blindly. Each row includes those above it.

| Keys, and a commit's time | 2 of 3, 0.3 s | 2 of 3, 0.5 s | 1, 0.5 s | 1, 1 s |
|---|---|---|---|---|
| Before | 1 of 855 | 20 of 817 | 1 of 859 | 18 of 805 |
| Gaps, and patience for each send | 0 of 858 | 9 of 815 | 0 of 856 | 9 of 803 |
| Slow turns reserve | 0 of 794 | 6 of 777 | 0 of 777 | 4 of 780 |
| **A writer waits until it has 3 s left, and not for 5 s** | **0 of 792** | **5 of 779** | **0 of 777** | **2 of 780** |

**Tried and dropped.** To reserve at every slow shared key, without a sign of other writers. The row was then 0, 2, 0 and 0. But loads without blind writers got a fifth to two fifths fewer calls through, and two of them failed calls.

**What is left.** The two failures that we traced were accepted just as the commits turned slow, when several turns in a row were spoilt. That is an expected failure.
A swamped leader refuses calls for turns and gaps, and their callers then go ahead without one.

**Tests.** `SlowCommitsSimulationTest.thoughOthersWriteThoseKeysWithoutTakingTurns`, which fails without the fix, and `TurnQueueTest`. When seed 28001 ran again with gaps, none of the ten failures that we read was a blind append,
but [it still failed](2836-campaigns-on-eight-cores-again.md).

**Cost.** A new call, `turn.gap`. On slow shards with both kinds of writer, up to a third fewer of the calls that take turns are accepted. A client's put waits 4 s for a stuck holder, and not 3 s. A writer that dies in its gap holds the key for 3 s.
