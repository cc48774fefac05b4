# Long uploads failed on disks that were busy with them

> Bug, [load](areas/load.md).

## How it showed

`./driftwood bench store --only uploads` failed with 503 on a busy disk, although all bytes had arrived. So did 16 uploads of 24 MiB to three nodes whose disks wrote 8 MiB a second:
all 16 failed after 7.5 s, each with 8 MiB at every holder. The code of a3979d73 fails that in the same way.

## Cause

Only a chunk that a holder had taken counted as progress. A holder takes none while it syncs 8 MiB, or checks and syncs the finished file, and there it waits for all the other
uploads too. So an upload stood still for as long as the disk's queue was, and all the work of all of them was thrown away.

## Fix

An upload of over 8 MiB that has stood still for a second asks its holders how far their disks have got (`Shelf.progressTowards`). That counts steps of checking this file, and of syncing any, since each
of those brings its turn nearer. Its time starts again when a quorum is done or has moved. A holder whose last try failed does not count, so an upload cannot go round in circles for ever.

That alone changed nothing in the second case. A disk that had been quick was given all 128 MiB at once, and no sync ended for 16 s. `SyncWindow` now never gives a disk more than 16 MiB.

## Test

`BusyHoldersTest.itIsSavedIfTheDisksOfAMajorityKeepMoving` and `SyncWindowTest.aDiskThatMayYetTurnOutSlowIsNotGivenEveryLongFileAtOnce`. Each fails without its part. `itFailsInTimeIfOnlyOneDiskDoes` has the other side.
The 16 uploads are now all saved, in 40 to 49 s, which is the disks' own speed. On a disk that nothing throttled, one run of the benchmark took 38.9 s, and one of a3979d73 passed too, in 36.8 s.

## Cost

A new call between nodes, `file.progress`. At most two long files are synced at once. An upload whose holders' disks stop gets its error
up to 2 s later, since it learns of their last step only when it asks. A disk that falls from full speed to under 3 MiB a second can still look stalled for its first 16 MiB.

## What was tried against it

A second reader looked for a write that is confirmed before a majority has synced it, and found none. A disk's progress only renews the upload's time, and never counts towards its quorum.
The check in steps still covers every block. This was by reading alone.
