# A disk without a free byte elected no leader that could serve

> Bug, [replication](areas/replication.md).

## How it showed

Another program had taken all of one voter's disk, ballast included, and the leader stopped. The other two were a majority, and every read failed. [Entry 176](176-a-full-holder-served-no-reads.md) left that open.

## Cause

A leader served reads only once it had committed an entry of its own term, which the full voter could not take. And if the full voter won the election, it could not write that entry, and closed.

## Fix

A replica without room for a first entry does not stand. A leader that full disks keep from committing serves reads if the rest of its log, beyond what it has applied, only repeats the configuration.
Its log has all that was ever committed, so its state then has every saved write. It confirms its term with a majority, as for any read.

## Test

`OutOfRoomTest.aMajorityServesReadsAfterAnElectionThoughOneOfItHasNoFreeByte` was expected to fail until now, and passes. It was not tried on real nodes.
The first form of the fix broke `anElectionOnADiskWithoutAFreeByteLosesNothingAndEndsOnceThereIsRoom`: a leader was now elected the moment that there was room, and refused a write because
the disks still counted as full. Every look at a full disk now also notices that it has room again.

## Cost

Only the leader answers such reads. A candidate looks at its disk before each request for a vote.

## What stays open

The new leader may have a write that it does not know to be committed, because the old one stopped just after it, or because it has restarted itself. Two histories then look alike to it and to the full voter.
In one, the old leader synced the write and confirmed it, so it must be shown. In the other, the old leader never synced it, and can return and be elected by the full voter, so it must not be shown.

No answer is safe until the full voter has stored that write. Hiding it is wrong in the first history. Showing it is wrong in the second, where it is on one disk: if that one disk is lost, a value that was read is gone.
That holds whatever else the full voter saves. A promise to vote for no shorter log, which would fit in place, only adds that the two sound disks could then elect nobody.
Nor can room be set aside for it, since a full voter is spared entries for as long as the others have room, and so may lack any amount.

Reads also wait if the full voter has the longer log, since only it can win, or if it restarts, since it opens no replica without room. Passing its entries to the other voter would only lead to the case above,
unless it knew them to be committed. Neither that nor a replica that opens without writing was built.
`aMajorityServesReadsThoughOneOfItHasNoFreeByteAndTheLastWriteIsInDoubt` shows the first of these three, and is expected to fail. It would fail in another way if the read gave the older value.

## What was tried against it

A second reader looked for a stale read through the new path: a leader that is deposed or whose log is cut while it looks, a change of members, a restored disk, a sole voter, a state that has stopped applying.
None gives one, by reading. The confirmation that it shares with every read did, [after a revival](521-a-revived-replica-confirmed-a-stale-read.md). A write could also still be [refused just after room was made](522-a-leader-refused-writes-by-old-news-of-disks.md).
