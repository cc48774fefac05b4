# Changing a trigger's prefix during a cut lost events

> Bug, [invocations](areas/invocations.md). Changing a trigger's prefix during a cut lost events. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md).

## How it showed

The checker of the promises saved five objects under a trigger's prefix on the small side of a cut, and then gave the trigger another prefix. None of the five was ever acted on.

## Cause

A writer without a lease queues an unmatched event, which was later compared only with each trigger's present prefix.

## Fix

A trigger keeps its former prefixes, each with the time at which it was replaced. One covers an unmatched event that was written up to 2 s after that. A replacement takes longer than that to return.

The writer's last known triggers would not do instead. They lack one that was made during the cut, and would go on acting on the old prefix for as long as the cut lasts.

**Left open, and taken up in [entry 1220](1220-one-wrong-clock-lost-a-triggers-events.md) and [entry 1221](1221-former-prefixes-were-dropped-silently.md):** no message passes between the two sides, so only clocks can order the write and the replacement. A writer whose clock is over 2 s ahead loses the events of that last stretch, and one that is behind has as many too many.
Former prefixes also share the entry's 16 KB with the arguments, and the oldest go first.

## Test

`TriggerCatalogTest.aWriteThatIsMatchedLateIsCoveredByThePrefixThatWasInForce` failed without the fix.

## Cost

A new field in the catalog. Changing a prefix makes the entry larger, so a full catalog can refuse it.

## What was tried against it

On nine nodes, a tester moved a trigger's prefix twice during a cut, once to a part of the first. Each of nine earlier writes on the small side was acted on once, and none of four that were made there 3 s after the last change. A key's rights were not tried.
