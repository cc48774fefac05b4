# A failed seal could delete the next one's chunks

> Bug, [replication](areas/replication.md).

## How it showed

A tester suspected it by reading. No run has shown a bad file.

## Cause

A seal deleted its chunks after it had let go of its lock. A repeated seal could check them in that gap, and then move into place a file that a late chunk had begun anew.

## Fix

They are deleted under the lock.

## Test

`ShelfTest` takes the lock just as a failed seal lets go of it, 200 times. Without the fix it found the chunks still there.
A later test forces that moment, by looking from within the release of the lock.

## Cost

Other seals with the same lock, of 1,024, wait for that deletion.
