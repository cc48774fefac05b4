# A change of members whose newcomer took nothing never ended

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading. While a change is open, the leader can neither hand over nor follow a new plan.

## Cause

There were two causes. Each answer to a snapshot's first page counted as progress, even if the newcomer then refused the rest. And Ratis looks for a silent newcomer only when
its leader has had no event for over a second, which in a busy shard is never.

## Fix

Only a page beyond the furthest so far counts as a newcomer's progress, and `Leadership` has Ratis look once a second while it waits. So the change fails after 5 s without progress.

## Test

`NewcomersTest.aBusyGroupGivesUpOnANewcomerThatTakesNothing`, which was seen to fail on a3979d73's classes.

## Cost

A transfer that breaks off late may take one more attempt at the change.

## What was tried against it

A second reader traced a large transfer that breaks off late. It costs one more attempt, as said above. Nothing was run.
