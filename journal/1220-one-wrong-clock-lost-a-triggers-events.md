# One wrong clock lost a trigger's events (mostly mended)

> Bug, [invocations](areas/invocations.md). One wrong clock lost a trigger's events (mostly mended). Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md).

## How it showed

The author of [entry 1046](1046-a-changed-prefix-lost-events.md) left it open. If a trigger's prefix was changed during a cut, a writer whose clock was ahead lost its events under the old one. So did any writer, if the replacer's clock was behind.

## Cause

The write and the replacement were ordered by the wall clocks of two single nodes.

## Fix

Every reply between nodes carries its sender's wall clock. `MedianClock` keeps each running by the monotonic clock, so it still has them during a cut, and gives their median. Writer and replacer both go by that.
Of an even number, the writer takes the earlier and the replacer the later, which errs towards acting on an event.

**Still open, and no exact fix is possible:** the two sides' majorities can differ, as when most clocks are set back during the cut. No message passes, so without clocks a write before the replacement looks just like one after it.
Acting on both would need no clock, but then a trigger would act outside its prefix for as long as any cut lasts, even with every clock right.

## Test

`TriggerCatalogTest.soIsOneThatCameBeforeTheReplacementByMostClocksThoughTheReplacersIsBehind` and `VersionTimesTest.anUnmatchedEventIsDatedByMostClocksAndNotByItsWriters` failed without the fix.
`MedianClockTest.aNodeKnowsTheTimeThoughMostClocksHaveBeenSetBack` is expected to fail. It replaces `soIsOneWhoseWritersClockIsAhead`, which gave the event its time by hand.

On nine processes, the author set the writer's clock an hour ahead, then the replacer's an hour behind, and then each wrong the other way. Each time all four writes before the change were acted on, and none of three after it.

## Cost

Seven more bytes in each reply and in each unmatched write, so the protocol has changed. A node keeps one number for each peer that it has called in the last day.

## What was tried against it

A tester set all nine clocks 60 s ahead. Correcting them before a cut lost nothing. Correcting them during it lost events, which this fix had caused: see [entry 1310](1310-corrected-clocks-lost-a-triggers-events.md).
The tester added `TransportTest.aReplyTellsTheCallerItsSendersTime`. Only runs by hand show that a writer uses that clock.
