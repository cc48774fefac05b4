# A slow job did not begin

> Bug, [invocations](areas/invocations.md).

**Found by** `JobsTest.aJobKeepsToItsRateAndItsPauseAndOneOfTheSameNameStartsAfresh`, which failed once.

**How it showed.** A job with a rate of one in 100 s had run nothing after two minutes. We first blamed the busy machine.

**Cause.** Each node takes its first turn at [a random phase](2412-a-rate-was-forgotten.md) of its own interval. With three equal shares that interval is 300 s, and all three wait for over two minutes in 22% of starts.
The logs do not have the phases, so this is from reading.

**Fix.** The node that leads the first shard has no phase. So one invocation begins at once if that node has any event, and the others are spread as before.

**Test.** `TriggerDispatcherTest.theLeaderOfTheFirstShardBeginsAtOnceHoweverLowTheRate`. **Cost.** None.
