# A late copy of an append made a replica forget a move

> Bug, [replication](areas/replication.md).

## How it showed

A follower that had the whole log got an old append again from a stalled connection. It went back to the old voters, and later led beside the true leader.

## Cause

Ratis drops all configurations from the first entry of any append that it accepts, even if the log has those entries and keeps what follows. It refuses a
copy only below the commit index, of which a busy leader tells late.

## Fix

`Appends` leaves out the entries that the log already holds. If none is left, Ratis gets a heartbeat, and the reply confirms the entries only once they are synced.
The check of [journal 140](140-a-cut-tail-forgot-a-move.md) covers this too.

## Test

`LateMessagesTest.aLateCopyOfAnAppendTakesBackNeitherAMoveNorAnAcknowledgement`, which was seen to fail on a3979d73's classes, and `RandomFaultsTest`.

## Cost

One look-up in memory for each append.

## What was tried against it

A second reader traced copies that are partly held, compacted or from an earlier term, and one that follows a failed cut, and found none that is confirmed unsynced. Nothing was run.
