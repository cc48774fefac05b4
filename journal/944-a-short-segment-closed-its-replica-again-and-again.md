# A segment that was shorter than its name closed its replica again and again

> Bug, [replication](areas/replication.md).

## How it showed

In a random test, the last closed segment of a log was cut short while its node was down. The replica caught up, but after the next restart it closed itself every second, with `NoSuchFileException`.
At about the tenth time Ratis did not stop, and the node stopped itself. For that hang, see [945](945-a-replica-could-hang-as-it-closed.md).

## Cause

Ratis carries on from the last entry that it can read, and from then on calls the segment by that entry, but does not rename the file. It fails as soon as it must read the segment again.
A crash between cutting a segment short and renaming it leaves the same files.

## Fix

Before a log is opened, its last segment that has entries is given the name that fits them, if it is a closed one. A short segment before that one leaves a gap, which was taken for damage already.

## Test

`LogSegmentsTest.aSegmentThatEndsBeforeItsNameSaysCanBeReadAgain` was seen to fail without the fix.

## Cost

Opening a replica parses up to 1 MiB of its log twice.
