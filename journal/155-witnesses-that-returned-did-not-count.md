# Witnesses that had returned did not count

> Bug, [replication](areas/replication.md).

## How it showed

Two of six nodes were away for 40 s. They returned as two others went, and a shard with all three holders among the four that ran stayed down for good.

## Cause

Absent witnesses were left out, and taking them back needed a round with those that had just gone.

## Fix

An absent witness stays in the set, with a mark. A write quorum may have one marked member, and a reboot must hear from so many that the silent are no write quorum. It still does without a rack that has long been down.

## Test

`WitnessProtocolTest.witnessesThatWereLongAbsentCountAsSoonAsTheyReturn`, which fails if they are left out as before.

The simulator's seed 77007825 had silenced a node in the middle of a change of witnesses. A trace of the old code shows the same cause. A witness's successor had not answered yet when the
change began, and so was left out. One round was confirmed, a second change began to take it in, and a cut left the node with only that successor and one other. It is now in the first change, with a mark.
`aNewcomerCountsFromTheFirstRoundThatIsConfirmedAfterItJoined` forces that, and was seen to fail if the silent are left out. A newcomer that no confirmed round has named
[cannot count](158-what-cannot-be-told-apart.md). The first reproduction now serves within 10 s of the return.

## Cost

While one witness is marked, a reboot needs all the others, and could do without one of them before. A node whose only company is two marked witnesses still waits.

## What was tried against it

A second reader checked by reading that a reboot's answers meet every write quorum with a marked member. Nothing was run.
