# Retries after an outage made other calls late

> Bug, [invocations](areas/invocations.md).

## How it showed

`LONG_OUTAGE` missed isolation by one call with seeds 77001218, 77003592 and 77004836.

## Cause

In all three, a call of a dozen turns was sent less than a second before the shard returned. Every home then started all its retries in one review. Admission
goes by the queue, and there was none yet. So each later turn of that call waited up to 850 ms for a core.

## Fix

`RetryPace` starts those that have waited for a shard at a rate that takes half of their leader's cores. One that has written and has under 11 s to spare
does not wait for it. Retries of attempts that were lost with a node are not paced.

## Test

`RetriesAfterAnOutageTest.theyTakeHalfOfTheCoresAndTheOldestGoesFirst` fails without the fix.
`SimulationTest.whatHasWaitedForAShardDoesNotMakeOtherCallsLateWhenItReturns` has the three seeds, which failed before. They prove little alone, since the other
changes to recovery give them new schedules, in which they pass even without the pace.

## Cost

What has waited for a shard may start some seconds later.

## What was tried against it

Traces showed invocations that waited for the pace being given up on early, which is [journal 477](477-an-invocation-lost-the-time-that-an-outage-had-given-it.md). The pace decides only when an attempt starts, so it cannot change an answer.
