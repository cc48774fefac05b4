# After `trust`, `revive` failed for ever

> Bug, [replication](areas/replication.md).

## How it showed

Two of three disks were lost, and the survivor was trusted, as its log advises. Every `revive` then said that the last copy was not ready.

## Cause

A trusted disk has no witnesses, and could go without only if it had no candidates. Those that the operator had declared gone still counted as candidates.

## Fix

They no longer do.

## Test

`RebootsTest.theLastCopyCanBeRevivedAfterItsDiskWasTrusted`, which fails without the fix with the same message. The first reproduction's `revive` now gets 200.

## Cost

None.
