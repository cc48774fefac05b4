# One slow shard held back all calls of a function

> Bug, [load](areas/load.md).

## How it showed

Beside a slow disk, calls that did not need it got 429 (seed 9149). The cause was found by reading, and shown in a test.

## Cause

A gateway takes the time that an acceptance needs for a queue in its flow's way. It goes by the quickest of the last 100 ms or so, which shields a busy flow from one
slow shard. But a flow of a few calls a second has one commit in that time. If that one waited 3 s for an election, the whole function looked 3 s behind.

## Fix

`DelayEstimate` counts no commit as slower than the quickest of the last eight.

## Test

`AdmissionControllerTest.aFewSlowCommitsOfAQuietFlowDoNotHoldBackItsCallsToOtherShards` fails without the fix.

## Cost

A full log is noticed seven commits later.

## What was tried against it

It was only read a second time, and is part of the runs in entry 505.
