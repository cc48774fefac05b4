# A cancel killed every holder of a shard

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows cancelled two workflows of 10,000 sleeping children on nodes of 512 MiB. The nodes ran out of memory, and again when they replayed the command.

## Cause

One command rewrote every sleeper, and each held its own copy of about 12 KB of code and grants. A retry had the opposite fault: it stopped at a full entry, and reported the other children's old failures.

## Fix

A child's row has no code unless it runs another function. A cancel or a retry marks a waiting member, and later commands sweep 256 of its children at a time.

## Test

`WorkflowDispatcherTest.aCancelReachesEverySleeperButNoCommandRewritesThemAll` and `aRetryResumesEveryChildThatFailedHoweverFewFitInAnEntry`.

## Cost

A cancel takes a commit for each waiting member and each 256 children. One call still makes its 1,000 children in one command, which is about 1 MB at most. A cancel that V51 logged is replayed as it was.
