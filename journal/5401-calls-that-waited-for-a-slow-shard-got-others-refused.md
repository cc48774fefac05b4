# Calls that waited for a slow shard got others refused

> Bug, [load](areas/load.md).

**How it showed.** In an outside test at the limits, one node of five was dead and one had a slow disk. A fifth of the calls for one hot object wrote to shards that needed that disk.
Of the other calls, 48% and 52% were refused.

**The cause.** All calls for a hot object were refused while most of its unfinished ones were overdue. Quick calls leave in 15 ms and slow ones stay for seconds, so a few sufficed.
And whenever most endings were slow, or messages waited 10 ms for a thread, every waiting call counted against all flows.

**The fix.** That rule for hot objects is gone. One that cannot spread still has its share of its holders.
[A call keeps its place](5403-only-a-queue-is-overload.md) only for as long as queues explain. If its home needs a slow disk or its function may fetch, its length counts against nothing.
The same test then had none of 2,720 refused. `RefusalPropertiesTest` shows it, in its second property.

**The same mistake elsewhere.** A gateway's own ids avoided homes that were down, but not slow ones, and `SlowShardGuard` refuses a call that would hold quick keys from a slow home.
They now avoid both, unless the home is the output's own shard. `InvocationIdGeneratorTest` shows it.

**A test was replaced.** `AdmissionControllerTest` demanded that any hot object get nothing while its calls were overdue, which is the bug. It now demands that of one that cannot spread.

**Cost.** Calls that wait for a service are bounded only by memory, and by the 1,024 connections to a host. A service that is too slow for its load makes fetches time out, where some of their calls were refused before.
