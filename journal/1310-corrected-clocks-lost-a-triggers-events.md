# Clocks that were corrected during a cut lost a trigger's events

> Bug, [invocations](areas/invocations.md). Clocks that were corrected during a cut lost a trigger's events. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md).

## How it showed

A tester of [entry 1220](1220-one-wrong-clock-lost-a-triggers-events.md) set all nine nodes' clocks 60 s ahead, cut three nodes off, and corrected every clock. Four writes on the small side,
just before the trigger's prefix was changed, fired nothing. Before that entry's fix all four were acted on.

## Cause

The writer still counted the six clocks that it could no longer hear, and they outvoted the three that it knew to have been corrected.

## Fix

If a node's own clock and the one that it heard last are both behind the median, a writer goes by the later of the two. A replacer does the like if both are ahead. That errs towards acting on an event, and one wrong clock alone changes nothing.

## Test

`MedianClockTest.clocksThatAreCorrectedDuringACutAreNotOutvotedByThoseThatCannotBeHeard` failed without the fix.
The tester's case then acted on all four writes, twice, and on none of three after the change. So did the three cases of entry 1220.

## Cost

If a writer's clock and its neighbour's are both behind, a former prefix acts on that writer's unmatched events for that much longer, as it did before entry 1220.

## What was tried against it

A second tester only read the fix. It can only date a write earlier and a replacement later, so it cannot lose an event that was acted on before.
