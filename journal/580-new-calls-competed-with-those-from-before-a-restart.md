# New calls competed with those from before a restart (partly mended)

> Bug, [load](areas/load.md).

## How it showed

Five of seven nodes restarted under load on crowded cores. Their shards began to answer after 19 s, new calls were run from then on, and shards fell silent again for up to 20 s.
Invocations from before the restart took up to 55 s, and some that had written failed as `timed_out`.

## Cause

`SlowStart` raised its limit by the clock, at the latest from 20 s after the start. So a slow node let the load in just when its old invocations could first be run again.
We did not measure how much of the delay was owed to that.

## Fix

While any home on the node has an invocation from before its start that waits for no shard, the limit stays at one open call for each core, and the rest get 429.
It is not nil, because a node that says that it is ready must serve.

**Still open:** after that the limit rises by the clock. In the campaign with seed 10002, calls that waited for one lock on cold nodes wrote and then timed out. Holding the limit while
calls are slow was considered and not built: calls that wait for a shard that is down would hold it too, and so shut out those of healthy shards.

## Test

`SlowShardsTest.newCallsAreHeldBackUntilThoseFromBeforeTheStartHaveEnded` and `SlowStartTest.theLimitDoesNotRiseWhileOlderInvocationsWait` fail without the fix. No test covers the line that joins the two.
`SlowStartTest.aNodeThatIsStillSlowTakesNoMoreCallsThanItCanEndInTime` is expected to fail, and is only a model of the lock. [Journal 509](509-cold-nodes-end-invocations-late.md) has the runs.

## Cost

A restarted node can take up to 30 s longer to accept its full load.

## What was tried against it

A second reader found that it also set back a node that had long been serving, which is [journal 762](762-the-end-of-an-outage-throttled-a-warm-node.md).
