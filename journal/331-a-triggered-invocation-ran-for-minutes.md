# A triggered invocation could run for four minutes

> Bug, [invocations](areas/invocations.md).

## How it showed

With no fault, a triggered function that made 9,900 appends was still running and writing after 43 s.

## Cause

Where a client's invocation would have failed, a triggered one that had written was given its time again, up to twelve times.

## Fix

Extensions are gone: it is closed, its last write is settled, and it fails, like any other. If the platform held it up, the same command makes a successor with
a new id and number, and a copy of the history. The successor replays that. Its last inherited write is answered from the record if it was applied, and is
otherwise sent under the new number, since the old name is barred. It starts only when the shard that stopped its predecessor answers, and cannot be looked up until then.

One that made 256 writes and was stopped by no shard gets no successor. It needs more time than an invocation has, so it is listed with its writes.

## Test

`TriggerDispatcherTest.anInvocationThatHasWrittenFailsInTimeAndIsCarriedOnButNotForEver` and `anInvocationThatSpentItsTimeOnWritesIsListedLikeAnyFailure` fail without
the fix. The first replaces the test that pinned the twelve extensions. `TriggerSimulationTest` now runs successors, with its checks unchanged, and `TriggerOutageTest` passes unchanged.
The first reproduction now passes: the invocation had failed and was listed by 35 s, after 914 appends.

## Cost

A triggered function that needs over 22 s for its writes used to finish, and is now a listed failure. Each hand-over copies the history, and counts as one failed
invocation. `Origin`, `Suspension`, `Fail` and `Entry` changed.

## What was tried against it

By reading, we followed a successor through a last write that was applied, barred or refused by its condition, a second successor with no intent of its own, a late attempt
of the predecessor, locks, held writes, a split and the collection of code. None writes twice.
