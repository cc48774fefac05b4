# Witnesses that had returned did not count

## How it showed

Two of six nodes were away for 40 s. They returned as two others went, and a shard with all three holders among the four that ran stayed down for good.

## Cause

Absent witnesses were left out, and taking them back needed a round with those that had just gone.

## Fix

An absent witness stays in the set, with a mark. A write quorum may have one marked member, and a reboot must hear from so many that the silent are no write quorum. It still does without a rack that has long been down.

## Test

`WitnessProtocolTest.witnessesThatWereLongAbsentCountAsSoonAsTheyReturn`, which fails if they are left out as before.

The simulator's seed 77007825 had silenced a node in the middle of a change of witnesses. It passes, as do the 10,000 around it. But the schedules have shifted, and such a change still needs a write quorum of the old witnesses, so that does not show that its cause is gone. The first reproduction now serves within 10 s of the return.

## Cost

While one witness is marked, a reboot needs all the others, and could do without one of them before. A node whose only company is two marked witnesses still waits.

## What was tried against it

A second reader checked by reading that a reboot's answers meet every write quorum with a marked member. Nothing was run.
