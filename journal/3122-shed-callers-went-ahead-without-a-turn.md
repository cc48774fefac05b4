# Callers whose requests were shed went ahead without a turn

> Bug, [invocations](areas/invocations.md).

**Found by** [the trace of a campaign](2830-blind-writers-and-holders-starved-each-other.md). In one run of seed 28004, swamped leaders shed 1,243 requests for turns, and 294 callers went ahead without one.

**Cause.** A leader that was busy was treated like one that was gone. After two such refusals a caller left the queue, was accepted with its commit, and lost, or made the holder lose.

**Fix.** A shed request is repeated for 2 s (`TurnRequests`). The simulator runs that rule, and sheds a share of the requests after half a second. Failed and accepted calls, of 1,200, at 0.5 s a commit for the shared key and 0.2 s for the others:

| Repeated for | One shared key, 40% shed | 70% | 90% | A key each, 90% | Three keys each, 90% |
|---|---|---|---|---|---|
| Before | 148 of 682 | 319 of 1,042 | 389 of 1,183 | 0 of 1,200 | 0 of 127 |
| **2 s** | **0 of 426** | **5 of 374** | **46 of 396** | **0 of 1,183** | **2 of 136** |
| 3 s | 0 of 489 | 0 of 391 | 1 of 267 | 0 of 599 | 1 of 130 |
| 100 s | 0 of 499 | 0 of 392 | 0 of 276 | 0 of 602 | 1 of 126 |

Longer waits get calls refused that have no rivals, and leave too little of a caller's six seconds for its look-up.

**Tests.** `SlowCommitsSimulationTest.orTheirLeaderShedsManyRequestsForTurns`, which fails without the fix, and `TurnRequestsTest`. No test has a real leader shed a request, and **a gain on real nodes is not shown.**

**Cost.** Fewer calls get through a shared key at such a leader, since those that went ahead often won: 350 and not 794 where 90% are shed. A call without rivals takes up to 2 s longer there, and up to 3% of those are refused.
