# A restarted newcomer deadlocked as it was promoted

> Bug, [replication](areas/replication.md).

## How it showed

About once in 6,700 promotions of a listener that had been restarted, the replica never answered again. The map counted it as a copy, so the next failure took the shard down.

## Cause

Ratis's append waits for a listener's timer thread to end while it holds the monitor that this thread takes once a second.

## Fix

`Appends` makes the replica a follower before it passes on a configuration that names it as a voter. Ratis then has no timer to wait for. The gate was given no time
limit that stops the node, since a stalled disk holds it too, and that must cost only time.

## Test

`NewcomersTest.aRestartedListenerIsPromotedEvenIfItsTimerWakesJustThen` delivers the promotion once the timer is blocked. It was seen to fail on a3979d73's classes.

## Cost

None.

## What was tried against it

A second reader asked whether an old entry could make a listener a follower wrongly. Ratis itself does the same for such an entry. Nothing was run.
