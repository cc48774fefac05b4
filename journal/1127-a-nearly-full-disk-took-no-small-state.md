# A nearly full disk took no small state

> Bug, [replication](areas/replication.md).

## How it showed

A reader of the fix of [entry 634](634-half-received-states-filled-a-disk-for-good.md) suspected it, and a fixer showed it in a test. With 32 MiB free, a node refused the second page of any state.
Its replica would stay behind, even if the old state was what filled the disk and the new one took 1 MiB.

## Cause

Every page after the first needed 48 MiB to be free, however small the state was.

## Fix

Below that, a transfer goes on if no other is under way on the node, and twice what it has brought would not make the disk full.

## Test

`OutOfRoomTest.aDiskThatIsNearlyFullTakesASmallStateButNoneThatWouldFillIt` was seen to fail without the fix.

## Cost

None was measured. A state of over 16 MiB still needs 48 MiB to stay free.
