# A put or a copy got its error after 14 s

> Bug, [clients](areas/clients.md).

## How it showed

The independent check, with seed 270501, saw a put of 95 KB get 503 after 13.9 s, where 10 s are promised. The shard's majority had returned for a moment. Its tester repeated that with copies.

## Cause

Opening a copy's source, waiting for a shard that is known to be down, and the write itself each had their own 7 s.

## Fix

They share one deadline. The write has at least 2 s, so that a shard which returns at the last moment does not leave it in doubt.

## Test

`WaitingWritesTest.aWriteHasOnlyTheTimeThatItsLookUpsHaveLeft` fails if the write gets the whole time.

## Cost

A write that has waited 5 s for its shard now fails sooner if the shard is still slow. Completing a multipart upload still has its own time for finding the parts.

## What was tried against it

A second tester reran the case, and the slowest error of a put or a copy took 8.6 s. Of eight copies of a part to slow disks, five got 503, both before and after the change.
