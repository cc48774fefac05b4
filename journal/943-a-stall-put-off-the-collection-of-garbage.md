# A stall put off the collection of garbage for fifty times as long

> Bug, [replication](areas/replication.md).

## How it showed

A node that had left a shard kept its files, and its sweeper logged nothing for 47 s. Whether this was the cause there is not known. In a test, a stall of 4 s stopped all collection for over a minute.

## Cause

The sweeper rests for 50 times as long as its pass took, by the clock. A stalled disk or a paused process counts as work, so a pause of ten minutes would stop it for eight hours.
Space was then not freed, a full disk did not recover, and a node that had left a shard offered its files to nobody. Fetching and scrubbing are other chores, and were not held up.

## Fix

The rest is at most `store.keep_replaced`.

## Test

`RepairTest.aStallDoesNotPutOffTheCollectionOfGarbage` was seen to fail without the fix.

## Cost

A node whose pass takes over a fiftieth of that setting, which is 12 s by default, spends more than a fiftieth of a core on it.
