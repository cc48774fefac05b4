# A refused send used up a turn of its rate

> Bug, [invocations](areas/invocations.md).

**Found by** a review of `JobsTest` for what could still make it fail after [entry 2966](2966-a-slow-job-did-not-begin.md). It was not seen on real nodes.

**How it would show.** A job with a rate of one in 100 s runs nothing for up to five minutes if its first send is refused, as it may be on a cold node. Events for a dead shard likewise use up the rate of all others.

**Cause.** The rate bounds invocations, but the dispatcher counted sends.

**Fix.** A send that surely started nothing gives its turn back. One whose outcome is unknown keeps it, so the rate is never exceeded.

**Test.** `TriggerDispatcherTest.onlyASendThatMayHaveStartedAnInvocationCountsTowardsTheRate`, of which two cases failed before.

**Cost.** Refused events of a trigger with a rate are sent again as often as those of one without.
