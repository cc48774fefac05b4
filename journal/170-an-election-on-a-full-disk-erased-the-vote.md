# An election on a full disk erased the vote

> Bug, [replication](areas/replication.md).

## How it showed

Another program filled the disk that three nodes shared, and an election followed. Several files of terms and votes were then empty. At their
next start two nodes retired with all of their replicas, and none of 24 saved objects could be read, although the disk had room again.

## Cause

Ratis writes each vote to a new file, and renames it over the old one when it closes it, even if the write has failed.

## Fix

`VoteFile` stands in for Ratis's writer. It keeps two checksummed copies in a file of fixed size, and overwrites them in place, one after the
other, each with its own sync. So a vote needs no room, a torn write leaves one copy whole, and so does damage to one. The file is made before anything else of a
replica. If it is missing beside a state, it is no longer made afresh with term 0.

## Test

`OutOfRoomTest.anElectionOnADiskWithoutAFreeByteLosesNothingAndEndsOnceThereIsRoom`, which fails on the old code, and `VoteFileTest`, which cuts a
save off at every byte that it changes. The first reproduction now reads all 24 objects.

## Cost

The format of `raft-meta` has changed, and it takes 8 KiB. A vote takes two syncs, as before. It is one more place where we reach into Ratis by reflection.

## What was tried against it

A second reader traced a crash or a refusal at each step of a save and of the mending at a start, and found no vote that is lost. Nothing was run.
