# An empty disk at its peer cleared a restored folder

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools showed it twice on three real nodes. One was down during some writes. Then the second was restored from a backup, the third started on an empty folder, and the first returned.
With no operator's word, every key went back to its first version, and later versions were given out again for other bytes.

## Cause

A witness or peer whose disk has been replaced is excused, so that a power cut which breaks one disk needs no operator. That also held for a node which had seen that its own folder was a copy. The lagging peer's answer then cleared it.

## Fix

A folder that is seen to be a copy excuses a peer only on an operator's word, unless the witnesses that answer meet every write quorum.

An image of the whole file system cannot be told from the original, so with one this **is still open**: it is just like that power cut. The README's entry on restores says so.

## Test

`CopiedFoldersTest.anEmptyDiskInThePlaceOfItsWitnessDoesNotClearACopy` was seen to fail without the fix. `WitnessLimitsTest` has the image, and is expected to fail.
The tester's three nodes now answered 503 for the 90 s that we watched, and served again once the two were named to `revive`.

## Cost

A folder that was copied or moved and is current now waits for `trust` if a peer's disk was replaced while it was stopped.

## What was tried against it

A tester reran the case on real nodes, and also restarted and rebooted the waiting copy. Every read got 503 until the revival that the operators' guide describes. With two current copies and an empty disk, `trust` ended the wait.
Under load, a replaced disk, a restored folder, a moved one and a power cut that broke a disk needed no operator, and nor did a restore of all three. Each is one run.
