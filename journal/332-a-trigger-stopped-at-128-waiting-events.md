# A trigger stopped once 128 events waited

## How it showed

When 128 of a trigger's events in one shard needed a shard that was down, no later event was sent until it returned, though those did not need it.

## Cause

`QueueCursor` remembered 128 events, and read no further. It could not skip any, because only its memory knew which objects had an earlier event waiting.

## Fix

Each waiting event names the one of the same object before it, so the order can be checked on disk. While none of the first 128 can be sent, `QueueSweep` goes through
the rest and remembers nothing of them.

**Still open:** a trigger has at most 16 unfinished invocations in a shard, so 16 that have written and then wait for a shard still stop it there until that returns.
Lifting that was not tried: it bounds a scan in each acceptance, and the histories that a home keeps.

## Test

`TriggerDispatcherTest.howeverManyEventsAreDeferredOtherObjectsGoOnAndEachKeepsItsOrder` and `anEventFarBehindDeferredOnesIsTriedAgainAfterAPlatformFailure`. Both fail without the fix.
`norDoInvocationsThatHaveWrittenAndWaitForAShardHoldUpOtherObjects` is expected to fail.

## Cost

One more row for each object that has waiting events, and three more look-ups for each event. Not measured. `Event` has a new field.

## What was tried against it

By reading only: an event that the sweep is sending while the cursor reads it, and one that is retried or rejected out of turn. None is sent twice or passed over.
