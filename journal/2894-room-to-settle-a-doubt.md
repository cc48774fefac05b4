# A disk without a free byte could not settle a write in doubt

> Bug, [replication](areas/replication.md).

## How it showed

It was left open by [reads on a full disk](416-a-disk-without-a-free-byte-elected-no-leader-that-served.md). On three real nodes a program kept one disk full, 60 objects were saved, a second node died and the third restarted. None of the 60 could be read.

## Cause

The new leader has to commit an entry to learn what its predecessor saved. The ballast was meant for that, but it is given up by the clock, so a program that goes on writing has all of it within two seconds.

## Fix

A second file, `last-ballast`, is given up only to a write without which reads stop, and just before it:

- the entries of a leader that is in doubt, and whose other voters are full or fail its calls;
- the first entry of a full voter whose log is longer than a candidate's, so that only it can win;
- the opening of a replica that is already on the disk.

It changes only where room comes from. If another program takes that room first, the write fails as any does on a full disk, and the replica is opened again.

The first form kept 2 MiB, and topped the free space up to 192 KiB for each write. Groups then counted on the same bytes, the other program took the slack, and 18 of the 60 stayed unreadable.
Each write now draws its own size and 24 KiB. All 60 are read, for 1.2 MiB of the 8, and for 3.6 MiB if the full node restarts too.
That form also waited until the dead voter was suspected, which takes seconds after a restart.

## What stays open

A full voter is spared entries while the others have room, so it may lack more than 8 MiB. No amount covers that.
The leader could still answer the queries that touch no row which the doubtful entries write. That was not built.

## Tests

`OutOfRoomTest.aMajorityServesReadsThoughOneOfItHasNoFreeByteAndTheLastWriteIsInDoubt` was expected to fail, and passes unchanged. `aVoterWithoutAFreeBytePassesOnTheWriteThatOnlyItHas` has the other two writes.
`andThoughThatOneHasMissedMoreThanItKeptRoomFor` is expected to fail.

## Cost

8 MiB of each storage node's disk. `Envelope` has a new field.
