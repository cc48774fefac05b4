# The test of an idle cluster took the expiry of records for waiting

> Bug, [invocations](areas/invocations.md).

## How it showed

The simulation of an hour's outage failed with seed 9100000, with 15 calls in an idle spell where 12 were allowed.

## Cause

The test was wrong. Every healthy home ends a period of its records each ten minutes, and the spell met that moment.

## Fix

Those commands are counted apart. None is allowed in the first ten minutes, and at most one for each healthy shard after that. The limit on all other calls is unchanged.

## Test

`SimulationTest.aClusterIsIdleInAnOutageApartFromTheExpiryOfRecords` runs that seed with an outage of ten minutes. Counted as before, it fails with the same 15 calls.

## Cost

None.

## What was tried against it

By reading only: the commands that are counted apart have a limit of their own, so the test is no weaker.
