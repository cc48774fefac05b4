# A thousand sleeping workflows stopped their trigger

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows uploaded 1,100 objects to one shard, whose workflows slept for a day. About 95 were never started.

## Cause

A workflow's event was parked like that of a call that waits for a shard, and those are bounded because they take memory.

## Fix

It is parked at rest, and the bound counts only the others.

## Test

`WorkflowEventTest.aSleeperIsNotAmongTheEventsThatTakeMemory`.

## Cost

A sleeper from V51 counts until its next step.
