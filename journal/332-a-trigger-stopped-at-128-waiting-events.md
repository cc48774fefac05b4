# A trigger stopped once 128 events waited

> Bug, [invocations](areas/invocations.md).

## How it showed

When 128 of a trigger's events in one shard needed a shard that was down, no later event was sent until it returned, though those did not need it.

## Cause

`QueueCursor` remembered 128 events, and read no further. It could not skip any, because only its memory knew which objects had an earlier event waiting.

## Fix

Each waiting event names the one of the same object before it, so the order can be checked on disk. While none of the first 128 can be sent, `QueueSweep` goes through
the rest and remembers nothing of them.

Sixteen half-done invocations still stopped a trigger, until [journal 480](480-sixteen-half-done-invocations-stopped-a-trigger.md).

## Test

`TriggerDispatcherTest.howeverManyEventsAreDeferredOtherObjectsGoOnAndEachKeepsItsOrder` and `anEventFarBehindDeferredOnesIsTriedAgainAfterAPlatformFailure`. Both fail without the fix.

## Cost

One more row for each object that has waiting events, and three more look-ups for each event. Not measured. `Event` has a new field.

## What was tried against it

By reading only: an event that the sweep is sending while the cursor reads it, and one that is retried or rejected out of turn. None is sent twice or passed over.
