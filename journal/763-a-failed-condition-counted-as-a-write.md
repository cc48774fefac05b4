# A write whose condition had failed counted as a write

> Bug, [invocations](areas/invocations.md).

## How it showed

Seed 647 of `LONG_OUTAGE` had failed, unexplained, on the trial of [journal 338](338-an-early-run-is-not-counted.md). We traced it. An invocation's first write failed its condition, and it then waited 18 s to read a shard that was down.
It was run again with 2.4 s left, made three writes, and was cut off. The trial had only changed the schedule.

## Cause

One that has not written is [run again only if it has the time to finish](292-a-call-began-to-write-with-too-little-time-left.md). But home took every intent for a write, and it learns the result of the last one only from the next.

## Fix

An attempt that stops at a shard tells home how many of its writes have failed their conditions. If that is all of the intents, the invocation counts as one that has not written. Home keeps the highest count, since in that seed a rival
reported a lower one just afterwards.

## Test

`RetriesAfterAnOutageTest.soDoesOneWhoseOnlyWriteFailedItsCondition` was seen to fail without the rule. `CountedWritesTest` covers the attempt's counting, and its journey to another node and to home. With the fix applied to the trial, seed 647 passes, and that invocation fails untouched.

## Cost

Such an invocation fails untouched where it might just have finished. `Blocked` and `PackedHistory` have a new field.

## What was tried against it

A second reader found no fault by reading. A count that is stale can only be too low, and the invocation then counts as one that has written.
