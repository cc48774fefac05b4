# Two more ways for a replica to hang as it closed

> Bug, [replication](areas/replication.md).

## How it showed

The author found both by reading how Ratis 3.3.0 closes, after [entry 945](945-a-replica-could-hang-as-it-closed.md), and then forced them in tests. Both can follow from a full disk. The thread that looks after a node's replicas closes
such a replica itself, and would have waited for ever.

## Cause

1. A closing waits until all that is committed has been applied. If the log could not be read meanwhile, the applying thread asked for a closing that was already under way, and then spun without applying anything.
2. When a leader's append fails, its log closes itself and does not tell the state machine. So the deadlock of entry 945 was still open that way.

## Fix

1. A closing has that thread stop after the present entry. The rest is applied at the next opening, as after a crash.
2. The thread that trims the cache is also ended when the log reports a failure, which it does before it closes.

## Test

In `LogSegmentsTest`: `aReplicaClosesThoughItsLogFailsBeforeAllThatIsCommittedIsApplied` and `aLogThatHasRunOutOfRoomClosesWhileItsCacheIsAboutToBeTrimmed`. Each was seen to hang without its fix.
They take Ratis's steps by hand, and fill no disk.

## Cost

One more private field of Ratis is used, and one more private method.

## What was tried against it

A tester filled disks, and killed, paused and stopped three real nodes for seven minutes under checked load. No node hung, and no answer was wrong. Nothing shows that either race was met.
