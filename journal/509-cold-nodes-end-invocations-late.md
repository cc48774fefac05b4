# Outcomes were late after many nodes restarted into load (partly mended)

## How it showed

Six nodes that all restarted on fully busy cores took up to 38 s for an outcome, and up to 50 s with a rack down. 600 nodes took as long, and churn near capacity up to 37 s.

## Cause

We restarted five of seven nodes under load on four cores, which were 89% busy. The longest wait was 22.7 s, so that run kept the promise, but it shows where the time goes.

| From when the nodes listen | |
|---|---|
| 11 to 13 s | Cold JVMs open their replicas and elect leaders. No function is compiled again: its native code is fetched from the store |
| Up to 8 s more, for two shards | Leaders that lag hand over, that fails, and the shard is without a leader again |
| The rest | The attempts run |

An invocation that cannot finish is given up on 19 s after its home first answers, and **up to 8 s later still while its node was not ready**. So even after a quick election
its failure could only begin at 30 s.

## Fix

Those 8 s are gone.

**Still open:** the time before the first answer counts as 3 s, however long it was. We designed counting it from when the holders could hear each other, and did not build it.
A replica that has just started cannot tell that moment, nor whether the others carried on without it, and most invocations appear in its table only as the log is replayed.
Each rule that we found would fail young invocations after an ordinary restart of one node. In the run above it would also have failed some that had written and then succeeded.
The campaigns of churn, seeds 6013 and 6014, were not run again.

## Test

`SlowShardsTest.theTimeUntilARestartedNodeIsReadyCounts` fails without the fix. It replaces a case of `WatchTest` that pinned the 8 s. `soDoesTheTimeThatColdNodesTakeToElectALeader` is expected to fail.

## Cost

On a node that warms up slowly, an invocation that has written can fail as `timed_out` where it would have finished late.
