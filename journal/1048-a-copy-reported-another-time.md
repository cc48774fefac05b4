# A copy reported another time than its object had

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients compared a copy's `LastModified` with that of the new object.

## Cause

The reply had the gateway's time of sending, but the shard dates a version.

## Fix

The gateway looks the new version up. If that takes over a second, or the version has already been replaced, it reports when the copy began.

## Test

`WaitingWritesTest.aCopyReportsTheTimeThatItsObjectHas` failed without the fix.

## Cost

A look-up for each copy.
