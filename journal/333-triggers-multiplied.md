# Triggers that write under one another's prefix multiplied

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading, and then in a test: six triggers on one prefix, each writing once under it, made 1,956 invocations from one write.

## Cause

A loop was cut only for the trigger that was met again, so every ordering of the triggers ran.

## Fix

A write that closes a loop still fires the other triggers, since one of them may be there to see every write. But their events are marked, and a write that descends
from them and closes a loop again is listed as `trigger_loop` for all. N such triggers now make N x N invocations. Chains without a loop still fan out as they were set up to, for eight steps.

## Test

`TriggerDispatcherTest.triggersThatAllWriteUnderOnePrefixSeeEachOthersWritesOnceAndDoNotMultiply` counts 36, and 1,956 without the fix.

## Cost

A trigger that only watches a prefix gets a listed failure, and no invocation, for writes that come after two loops.

## What was tried against it

By reading only: every event that is not delivered is listed as a failure, also when it is matched late. Nothing was found.
