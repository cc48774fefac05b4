# A replica could hang as it closed, and its node then stopped itself

> Bug, [replication](areas/replication.md).

## How it showed

One run of `RevivalTest` stopped with "a replica does not close", when a node was stopped about 0.1 s after its start. A random test once stopped with "Ratis does not stop" ([944](944-a-short-segment-closed-its-replica-again-and-again.md)).
Neither left a thread dump. A loop that starts a node, saves and stops it hung once in about 210 rounds, and its dump showed the deadlock below, which fits both.

## Cause

Ratis 3.3.0 closes a log while it holds the log's lock, and there waits for the thread that trims the log's cache. That thread may be waiting for the same lock, and an interrupt does not end that wait.
It is woken whenever a segment is read from the disk or a new one is begun, and wants the lock if more than one closed segment is cached. So the likeliest time is just after an opening, when a log of several terms is applied again.

## Fix

`Applier.close` ends that thread. Ratis calls it before it takes the lock, also when it closes by itself. For a log that closes alone, and for another hang, see [632](632-two-more-hangs-of-a-closing-replica.md).

## Test

`LogSegmentsTest.aReplicaClosesWhileItsLogsCacheIsAboutToBeTrimmed` puts the two threads in line for the lock. It was seen to fail without the fix, and a thread dump showed each waiting for the other.
With the fix, the loop ran more than 300 rounds without a hang.

## Cost

One more private field of Ratis is read.
