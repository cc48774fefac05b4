# A voter still confirmed reads after a copy of its disk had been started

## How it showed

It was found by reading, and then shown in a test. A copy of a node's disk is started on another machine, elects a leader with one peer, and saves a write. The first machine and the other peer
still confirm each other's term, and so could answer without that write for the few seconds until the first is deposed.

## Cause

Votes and appends carry their disk's [generation](150-a-recent-copy-passed-without-a-reboot.md), but the calls of a read barrier did not.

## Fix

They do, both ways, and a node that knows of a later generation neither answers nor counts the earlier one. In a cluster of three, a copy is cleared only once both peers know.

In a larger one it may start without one peer, as after a power cut. That peer and the first machine are then in the position of [a resumed machine](158-what-cannot-be-told-apart.md) and a peer that heard nothing.
Only a round for every read, or a wait on the clock after every such start, would stop them. Neither was tried, and that history has no test of its own.

## Test

`OutdatedVotersTest` tells a peer of a later generation, with the first machine as leader and as follower. Both cases were seen to fail without the check.

## Cost

One number in each of those calls and replies.
