# A voter still confirmed reads after a copy of its disk had been started

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown in a test. A copy of a node's disk is started on another machine, elects a leader with one peer, and saves a write. The first machine and the other peer
still confirm each other's term, and so could answer without that write for the few seconds until the first is deposed.

## Cause

Votes and appends carry their disk's [generation](150-a-recent-copy-passed-without-a-reboot.md), but the calls of a read barrier did not.

## Fix

They do, both ways, and a node that knows of a later generation neither answers nor counts the earlier one. In a cluster of three, a copy is cleared only once both peers know.

In a larger one it may start without one peer, as after a power cut. [Entry 560](560-a-copied-voter-read-on-with-a-peer-that-heard-nothing.md) mends that.

## Test

`OutdatedVotersTest` tells a peer of a later generation, with the first machine as leader and as follower. Both cases were seen to fail without the check.

## Cost

One number in each of those calls and replies.

## What was tried against it

A second reader found that a sole voter's original, which nobody deposes, would have answered for ever and not for seconds. Entry 560 covers it.
