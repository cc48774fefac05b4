# An invocation lost the time that an outage had given it

> Bug, [invocations](areas/invocations.md).

## How it showed

In a trace of `LONG_OUTAGE`, an invocation that had written waited 16 s for a shard that it was to write. It was failed as `timed_out` 7 s after the shard's return,
with 11 of its 22 s unused, and was never run again. The message said that the shard was unavailable.

## Cause

Its new time counted only while the shard's probe said that it answers. That answer lasts 1 s, and the next probe is then unanswered for a moment. A review in
that moment went by the whole age. So one that had to wait for its turn, or for a core, was given up on at 22 s after its acceptance.

## Fix

The new time also counts while a probe is under way. Only a shard that is down or starved takes it away.

## Test

`RetriesAfterAnOutageTest.oneThatWasToWriteToTheShardKeepsItsNewTimeWhileThatIsProbedAgain`, which fails without the fix. `LONG_OUTAGE` now also judges
everything that has written and ends over 6 s after the return.

## Cost

None.

## What was tried against it

Every workload of `SimulationTest` was run on fresh seeds from 88000000, 1,000 of them for `LONG_OUTAGE`, and none failed.
