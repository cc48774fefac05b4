# A contested change of the catalog was left in doubt

> Bug, [clients](areas/clients.md).

## How it showed

`TriggerLimitsTest` makes 64 triggers at once. On a crowded machine two of its requests got 504, although no node was down.

## Cause

Every new trigger conflicts with every other, and a change that loses is tried again until its deadline. By reading, one that won at the last moment had no time left to reach the mirrors,
so its caller could only be told that it may have been saved.

## Fix

A change that keeps losing starts no new try in the last third of its time, and is refused with 503. One that may already have committed still uses all of its time to find out.

## Test

`CatalogTest.aChangeThatLosesToOthersUntilItIsTooLateToPublishIsRefusedAndNotLeftInDoubt`, which was seen to fail without the fix. `TriggerLimitsTest` is unchanged.

## Cost

A contested change is refused after about 5 s instead of 8. If committing and publishing alone take longer than the rest, the answer is still 504, which is then true.

## What was tried against it

A second reader checked, by reading, that 503 comes only when nothing can have committed.
