# A shard without a leader did not count as an outage

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the status noticed it by reading. No run has shown a version that was collected for it.

## Cause

Replaced versions are kept longer while any shard may be down. That went by the silent and impaired nodes in the map leader's roll call, even if that leader had not called everybody yet, or had found a group without a leader.

## Fix

Such a roll call now leaves every shard in doubt.

## Test

`OutageReportTest` failed without the fix.

## Cost

Replaced versions are also kept longer around elections, within the same limits of time and room.
