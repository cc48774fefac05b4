# Sixteen half-done invocations stopped a trigger

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 332](332-a-trigger-stopped-at-128-waiting-events.md) left it open. Once 16 of a trigger's invocations in one shard had written and then waited for a shard that was down, no other event there was sent.

## Cause

Every unfinished invocation counted towards the 16 that may run, since each acceptance scans those for one of the same object.

## Fix

When an invocation is blocked, suspended or handed to a successor, the same command parks its event. A parked event is not scanned and does not count. One row says that its object has one, so
that object's later events still wait.

So many more can now wait, which needs two more rules. Successors start at most 16 at a time in a home, and their time begins only then. And a triggered invocation that is between two
writes is no longer suspended, but gets a successor, so that it leaves the room for suspensions to clients.

**A bound remains.** Each that waits takes a little memory at every replica, and nobody can tell beforehand which event will wait. So a trigger begins no more in a shard where 1,000 are parked.

## Test

`TriggerDispatcherTest.norDoInvocationsThatHaveWrittenAndWaitForAShardHoldUpOtherObjects`, which failed before. `anObjectsNextEventWaitsForItsBlockedInvocationWhileOtherObjectsGoOn`,
`theInvocationsThatWaitForAShardAreBounded` and `RetriesAfterAnOutageTest.successorsStartAFewAtATime` have the new rules.

## Cost

More of a trigger's events can be half done during an outage, and each of those fails as `version_gone` if what it has read is collected meanwhile. An outage of a shard to be written can use up one of an event's
twelve successors. The outbox has a new stage and a new row.

## What was tried against it

`TriggerSimulationTest.alsoWhenItsInvocationsWaitForShards` now blocks and suspends invocations among splits, late purges and deposed leaders, and checks that none of one object overlap. Parking held in 5,000 seeds.
The new check found an older fault, [journal 551](551-a-late-purge-let-two-invocations-of-an-object-overlap.md).
