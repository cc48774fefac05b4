# A revived home showed its doomed sleepers as running

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of the operator's tools noticed that such a workflow fails only when it wakes. Until then it said `running`, and held up its object's next event.

## Cause

Only the denial of its next step failed it.

## Fix

After a revival, each leader goes through the sleepers once, and sends the next step of those that began before it.

## Test

`WorkflowDispatcherTest.aRevivedHomeFailsItsEarlierSleepersAtOnceAndWakesNoLaterOne`.

## Cost

A shard that was ever revived reads its sleepers once for each new leader.
