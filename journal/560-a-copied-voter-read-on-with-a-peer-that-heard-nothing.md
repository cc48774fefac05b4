# A voter whose disk ran elsewhere confirmed reads with a peer that had heard nothing

> Bug, [replication](areas/replication.md).

## How it showed

It was the remainder of [entry 404](404-a-copied-voter-still-confirmed-reads.md), found by reading. With four or more nodes, a copy of a disk is cleared without one peer, elects a leader and saves a write. The first machine
and that peer go on confirming reads until their leader is deposed. If the first machine is a sole voter, nobody ever deposes it.

## Cause

A read needed neither a round nor a lease, and the copy did not wait for anything.

## Fix

- A voter counts towards a read only while its lease lasts, or if the others who take part, and so check its generation, are a write quorum of its witnesses. The second
  leaves clusters of one and of three as they were.
- A start after a reboot holds its verdict back for a lease and 5% if a peer has not answered, or it is a sole voter. Groups whose voters have all answered go on meanwhile, and the wait ends when the peer answers.

Asking the witnesses for every read would need no clock, but would double the calls of every read. A machine whose clock stood still meanwhile is [a resumed one](158-what-cannot-be-told-apart.md), and is not caught.

## Test

In `OutdatedVotersTest`, `itConfirmsNoReadWithAPeerThatHasHeardNothingOnceItsLeaseHasEnded` and `aSoleVoterConfirmsNoReadOnceItsLeaseHasEnded` have the first half.
`WitnessProtocolTest.aRebootWaitsForTheLeaseOfAnotherCopyOnlyIfThatCouldHaveAMajority` has the second. No test runs two copies of a disk at once.

`aMachineThatRebootsDoesWithoutARackOnlyIfThatHasBeenDownForLong` required a start within 5 s with peers silent, which the wait forbids. It now requires none during one lease, and then allows the same 5 s.

## Cost

After a reboot with a peer away, the shards that they share start 4 to 6 s later, and the node is shown as waiting meanwhile. In a cluster of four or more, a node without a lease
counts in no read with one peer alone, where it did until the next election. No format changed.

## What was tried against it

A second reader read the fix and found no new bug. The changed test had to change: a node waits a second for silent peers before it shows its generation, and only then can the 4.2 s of a lease begin, which is over 5 s.
It now allows just one lease more than it did, and also forbids a start during that lease.

On five real nodes, one was paused with a peer, and a copy of its disk was started at another address. 40 keys were overwritten, 10 of them in the shards of both. Then only those two ran, and none of 160 reads through them was answered.
With all running, every key had its new value. Both copies of the disk had retired, which costs a repair that one of them could have spared.
