# Changes of the catalog that had lost slowed the winner down

> Bug, [clients](areas/clients.md).

## How it showed

By the author's reading of what [entry 995](995-a-contested-change-was-left-in-doubt.md) left. `TriggerLimitsTest` could still get a 504 on a busy machine. It did not in two runs with all its processes on one core, the second beside six busy loops, so the cause is known by reading alone.

## Cause

Each of 64 changes that conflict was tried again every few milliseconds, and each try cost the map's group a read and a commit. A winner had to commit and publish behind all that, and was left in doubt if that took more than its last third of 8 s.

## Fix

The changes of one node that have lost once go on one at a time, in order. Those whose turn does not come are refused with 503. A first try never waits, and nor does a change that may have committed.

## Test

`CatalogTest.theChangesOfOneNodeThatHaveLostAreTriedAgainOneAtATime` failed without the fix. `TriggerLimitsTest` is unchanged.

## Cost

While the mirrors are slow, a change that has lost waits for another's publishing. A machine on which one lone change takes 3 s can still give a 504, which is then true.

## What was tried against it

A tester made 64 buckets at once, and made and deleted 32 triggers at once, through one real node and through three. Two buckets got 503 and were not made. Every other change succeeded, and none got 504.
