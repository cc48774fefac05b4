# The simulator's cores served calls in the wrong order

> Bug, [testing](areas/testing.md).

**Found by** [the lock table](3962-one-lock-table.md), with which two of the three pinned seeds of `OutageSimulationTest` each had one late call. Neither call had waited for a lock. Each was sent under 50 ms before its shard returned,
and then queued for a core at every turn.

**Cause.** `SimulatedCores` served turns as they arrived. `WorkerPool` serves the oldest call first, so that one of many turns does not join the back of each queue.

| 250 contested outages | Late calls, of about 33,000 | Outages under 99% | Pinned runs that fail, of 6 |
|---|---|---|---|
| [Before](3124-two-checks-of-the-simulator-were-weak.md) | 29 | 11 | 0 |
| With the lock table | 24 | 7 | 2 |
| And what waited for a shard is retried only on an idle core. Not kept | 25 | 4 | 1 |
| **With the lock table, and cores that serve the oldest first** | **2** | **0** | **0** |

**This changes the test's world, and not the product.** No seed, limit or load changed, but the simulated node is kinder than it was, and most of a known issue was never true of real nodes. The 99% of each outage is no longer expected to fail.
The model still lacks the pool's lanes, and its rule for a flow's own queue.
