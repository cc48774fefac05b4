# After an outage, a call began to write with too little time left

> Bug, [invocations](areas/invocations.md).

## How it showed

`LONG_OUTAGE` did not judge what was accepted in an outage's last 30 s. With those that end over 3 s after it judged too, 93 of 500 schedules failed: an
invocation that had written ended as `timed_out`, with every shard up.

## Cause

Most had waited 16 to 19 s to read, were run again, wrote, and were cut off at 22 s. They were slow as well, because
[all were started at once](293-retries-after-an-outage-made-other-calls-late.md). And an attempt that had stopped at a silent shard counted as lost, against what
the documents say, which made the next one wait 1.5 s longer.

## Fix

One that has waited for a shard and has not written is run again only if it has 3 s left, plus eight times its usual CPU time, or 11 s in all. Otherwise it fails
untouched. An attempt that reports a silent shard no longer counts.

**One case is open.** An invocation that wrote *first*, and then waited to read until its time was nearly over, cannot be left untouched. It can be finished only
later than 30 s after its acceptance, or with the 8 s that are kept for an election while it is closed. Its home and the shards that it writes had their
majorities throughout, so the 30 s hold, and they win.

## Test

`RetriesAfterAnOutageTest` has both rules, and fails without them.
`LONG_OUTAGE` and `PREDICTABLE_WRITERS` now also judge whatever made its first write after the return. Neither fails in 1,000 schedules. Before the fix, 21 of the first 100
failed the strict form, and 12 of the 14 that we traced were of this kind. The whole strict form is
`SimulationTest.whatHasWrittenIsFinishedHoweverLongItWaitedToRead`, which is expected to fail: 3 of 500 schedules do.

## Cost

Some calls that would just have made it now fail without having written. In `LONG_OUTAGE`, whose functions take half a second, such failures rose
from about 18 to 27 in a schedule of some 320 calls. For a cheap function the window is the last 3 s.

## What was tried against it

The strict form was run on 1,000 seeds, and the failures were traced. That found [journal 477](477-an-invocation-lost-the-time-that-an-outage-had-given-it.md) and
[journal 478](478-a-half-done-invocation-queued-behind-new-work.md). Six schedules still fail. In each, the shard returned about 3 s before the limit, and the retry was running when the limit came.
Holding other retries back for 3 s after a return only moved the crowd: eight failed, before the first of those fixes.

A second reader found that those six come from the simulator, whose cores serve turns as they arrive. In a trial its cores served the earliest due first, as `WorkerPool` does for short functions. The strict form then failed in none of 3,000 schedules,
and in one of 1,000 without the rule of journal 478. That model was not kept, since it only copies the pool's rule. The strict form leaves out a shard that returns in the last 3 s, which is the conflict above.
