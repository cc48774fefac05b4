# Callers waited for a deciding shard that was known to be down

> Bug, [invocations](areas/invocations.md).

**Found by** a review of simulated outages. At seeds 268, 419 and 445, 7 to 19 calls that seemed to need no dead shard were late, all through the outage. Seeds 514 and 526 were alike.

**Wrong guess.** The clusters appeared with [the count of early runs](2804-an-early-run-is-counted.md), which was therefore suspected. It had only moved the moments of the commits.

**Causes.** In each seed all the late calls had one key in common. It had the row of a round that another key decides, and that key's shard was dead.

- That key is blocked [as by a dead home](2656-surges-dead-homes-and-moving-leads.md), which cannot be mended. But the simulator looked only at a round's home, and so counted those calls under the wrong bug.
- Whoever met the row waited for all of its patience, with its own turns in hand, since only a round's home was looked up in the circuit breaker. A call could be accepted meanwhile.

**Fix.** `RoundStates` asks the breaker about whichever shard decides. The simulator excuses a key by that shard, and no longer by a home that does not decide.

On five real nodes, two were paused under calls that put one key and append blindly to another. Half a minute later, a get of a blocked key got its 503 after 7.0 s before (13 keys), and within 0.2 s now (8 keys).

**Test.** `RoundStatesTest`, which fails without the fix.

**Cost.** If the breaker is wrong about a shard, those who meet such a row get 503 where they would have waited.

**Left alone.** The campaigns' `CommitsInFlight` also excuses only a dead home, so such a key can break ISOLATED. A history does not say which key decided, and to excuse every key's shard would ease the check.
