# A leader refused writes by old news of its followers' disks

> Bug, [replication](areas/replication.md).

## How it showed

By reading, `OutOfRoomTest.anElectionOnADiskWithoutAFreeByteLosesNothingAndEndsOnceThereIsRoom` could fail by chance, as it had for [entry 416](416-a-disk-without-a-free-byte-elected-no-leader-that-served.md).
A file's room comes free a part at a time. If the election fell within that, the follower reported a full or nearly full disk, and the next write was refused although there was room by then.

## Cause

A leader knew of its followers' disks only by their last heartbeats, and refused for good on that word.

## Fix

Before it refuses a command for want of room, a leader asks the peers that were short of it. If anything has changed, the sender tries again. The test above is unchanged.

## Test

`OutOfRoomTest.aLeaderRefusesNoWriteByWhatItHeardBeforeRoomWasMade` has the followers' heartbeats say that they are full. It was seen to fail without the fix.

## Cost

Each such refusal takes a call to those peers, for at most half of the command's time. `Status` has a new field.
