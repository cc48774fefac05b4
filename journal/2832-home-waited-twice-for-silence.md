# Home waited twice for an attempt's silence

> Bug, [invocations](areas/invocations.md).

**Found by** [the same trace](2830-blind-writers-and-holders-starved-each-other.md), in which 5 to 7 s passed between an attempt's stop and the next attempt.

**Cause.** Every step of recovery counted as a report of the attempt. So after settling the lost round, home waited for silence again, for 1.5 s times the number of attempts. The rest of that time went on probes and commands.

**Fix.** Only a new attempt restarts the wait.

**Test.** `SlowShardsTest.aRetryFollowsTheSettlingOfALostRoundWithoutASecondWaitForSilence`, which fails without the fix.

**Cost.** An attempt that lives but is not heard gets its rival sooner.
