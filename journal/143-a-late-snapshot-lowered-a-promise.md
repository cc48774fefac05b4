# A late snapshot could set a discarded replica's promise too low

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading. A replica that is discarded without knowing where its log ended takes the end of the leader's log from the snapshot's last page. A
page from an earlier transfer names an earlier end, and the replica could then vote for a candidate that lacks a saved write.

## Cause

Nothing tied a page to the replica that it was made for.

## Fix

The receipt of page 0 carries a number that is new each time that the replica is opened, and later pages are refused without it. The leader reads its end after
that receipt.

## Test

`LateMessagesTest.aSnapshotFromBeforeAReplicaWasDiscardedCannotSayWhatItHadPromised` replays such a page. On a3979d73's classes it was installed.

## Cost

The protocol changed: pages and receipts have one more field.

## What was tried against it

A second reader traced pages across a reopening, a discard and a refused write, and found none that is taken late. Nothing was run.
