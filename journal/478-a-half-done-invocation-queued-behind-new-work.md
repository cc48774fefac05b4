# A half-done invocation queued behind new work

> Bug, [invocations](areas/invocations.md).

## How it showed

In the schedules of `LONG_OUTAGE` that still fail in its strict form, a retry had 2 to 3 s left and needed about 1 s of CPU time. Its turns waited up to 0.8 s each, behind the
calls that clients sent again when the shard returned.

## Cause

`WorkerPool` orders turns by when their attempt began, so the retry of an invocation that was 20 s old counted as the newest work.

## Fix

A retry of an invocation that has written is due at once. So it goes before all that began in the second before it, and all that is expected to compute for long.

## Test

`WorkerPoolTest.aRetryOfWhatHasWrittenGoesBeforeNewWork`, which fails without the fix. The simulator has cores of its own, which serve turns as they arrive, so its
schedules do not show this fix.

## Cost

New calls wait for such retries.

## What was tried against it

A second reader gave the simulator's cores the pool's order, in a trial that [journal 292](292-a-call-began-to-write-with-too-little-time-left.md) describes. No other call became late. With such retries ahead of *all* other turns,
one did in 4 of 1,000 schedules, so they should go no further ahead than they do.
