# A shard needs a revival after two of its holders are restored

## How it showed

The documents admitted it. In a test, two of three nodes are put back to copies that have every write. Both retire, and the shard stays down.

## Cause

An old disk retires whole, since it may have forgotten a vote.

## Fix

This is open. A fix was worked out on paper, and no code was written.

With three nodes there is none. The restored two may have saved a write, as each other's witness, while the third was cut off. All three then have the same disks as if nothing was written, so
carrying on would lose that write without an operator's word.

With more nodes, an old disk could take its witnesses' memory as its own, as [a short log](157-revivals-reused-versions.md) does. That is safe only if the witnesses that it names are still its witnesses, it has left
no group since, and it is the sole voter of none. Witnesses know none of that today. It would also have to be the rule for every old disk, since the first of two cannot know of the second. That replaces
retirement in the protocol and in the simulator's model of it, for a gain in availability alone.

## Test

`WitnessLimitsTest.aShardServesAfterTwoOfItsHoldersWereRestoredIfNothingWasWrittenSince` is expected to fail.

## Cost

None, since nothing changed.
