# A lease from mirrors did not notice a restore

> Bug, [clients](areas/clients.md).

## How it showed

A tester of [the fix for nodes that outlive a restore](689-a-node-that-outlived-a-restore-accepted-revoked-keys.md) paused a compute node from the restore until 3 s after eight keys were revoked.
When it ran again, it served an object to those keys 8 times in one run, never in another, and 37 times over 5 s when a storage node was killed at that moment.

## Cause

Only the primary's answer showed what was undone. It is slow after a restore, since it includes a query for each such segment, so the mirrors made the quorum first. A mirror with a lower revision was taken to lag.

## Fix

A tag is now the time of its revision, and always higher than the one before. So a mirror of the same era with a later tag and no higher revision shows a restore, and the node takes the mirror's segment.

## Test

Two cases of `CatalogTest` let the node reach only mirrors. Both failed without the fix. In the tester's case, with the kill, no revoked key was served.

## Cost

No message and no format changes. Mirrors show a restore only for segments that have changed since, and only if the clock that made the change is later than those that made the undone ones. The primary needs neither.

## What was tried against it

A tester made and revoked 429 keys in two runs, while the clocks of two compute nodes stepped by up to 400 days either way and each storage node was paused in turn. All 5,859 answers to a revoked key were refusals.
No restore, revival or trigger was tried.
