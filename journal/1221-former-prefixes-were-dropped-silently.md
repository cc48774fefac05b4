# A trigger's former prefixes were dropped silently

> Bug, [invocations](areas/invocations.md). A trigger's former prefixes were dropped silently. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md).

## How it showed

The author of [entry 1046](1046-a-changed-prefix-lost-events.md) left it open. After many changes of a long prefix during one cut, writes under the first ones fired nothing.

## Cause

The oldest prefixes made room in the entry's 16 KB, whether or not an unmatched event still needed them.

## Fix

A replacement that does not fit asks every shard. If all answer and none has an unmatched event, it drops the prefixes that had been replaced before it asked. Otherwise it changes nothing, and gets 503.

## Test

`TriggerCatalogTest.aReplacementIsRefusedRatherThanForgetAPrefixThatAnEventMayNeed` failed without the fix. `formerPrefixesMakeRoomOnceAllEventsAreMatchedButForTheOneThatWasInForce` replaces `formerPrefixesAreBounded`.

On nine processes, the last two of 17 changes to prefixes of 1 KB got 503 during a cut. All four earlier writes were acted on once it had healed, and a further change then succeeded.

## Cost

One change of a prefix in several hundred, or one in 15 with the longest prefixes, needs every shard.

## What was tried against it

With one of three nodes dead, a tester changed a prefix of 1 KB 18 times, and wrote under the new and the old one each time. Every change succeeded, each write under the new prefix was acted on once, and none under the old.
