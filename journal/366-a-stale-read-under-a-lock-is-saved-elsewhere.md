# A stale read under a lock can be saved in another file

## How it showed

By reading, and then in a test. A program opens a file for reading, another writes it, and the first takes a lock and copies the file. It succeeds, and
the copy has the older bytes. On one machine it would have the newer ones.

## Cause

Opening pins a version, and a lock unpins only files that are open for writing. `ReadSet` guards only writes of the file that was read.

## Fix

This is open, and no fix was tried yet. The pin is promised, so the only right answer is `conflict`: every such read would have to be checked before the next
save. But any folder counts as a lock, so that would also fail programs that open their input, make an output folder and then read, whenever the input is replaced.

## Test

`ConcurrentFilesTest.whatIsCopiedUnderALockIsCurrentOrElseAConflict` is expected to fail.

## Cost

None, since nothing changed.
