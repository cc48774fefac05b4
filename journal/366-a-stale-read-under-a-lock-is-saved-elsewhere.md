# A stale read under a lock can be saved in another file

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading, and then in a test. A program opens a file for reading, another writes it, and the first takes a lock and copies the file. It succeeds, and
the copy has the older bytes. On one machine it would have the newer ones.

## Cause

Opening pins a version, and a lock unpins only files that are open for writing. `ReadSet` guards only writes of the file that was read.

## Fix

`StaleReads` remembers each version that was pinned before a lock and read under it, also by the tasks of a fork. Before the next save, deletion or write of the SDK's, and before the lock is
released, it looks those up. If one is outdated, nothing more is saved, and the invocation fails as `conflict` if it tries. This replaces the two flags of `ReadSet`
that guarded only the file itself.

What goes into the lock itself is not checked, so a program that opens its input, makes an output folder or an `O_EXCL` file, and fills that, still succeeds.
So does one that saves nothing, since the pin is promised. Objects that the SDK opened are not covered: their version is the program's to check.

## Test

`ConcurrentFilesTest.whatIsCopiedUnderALockIsCurrentOrElseAConflict` has six cases, the first reproduction among them. The random programs of that class now also copy the counter
under their lock, and the model requires that the copy is no older than the lock. All of these fail without the fix.

## Cost

One look-up for each such file and lock, and its key in the continuation. A program that opens its input, makes any folder or `O_EXCL` file, reads, and then saves something
elsewhere got `conflict` if the input had been written meanwhile. That included a temporary file that is renamed, which is also how Git releases a lock.

## What was tried against it

A second reader took the cost above for a bug, and [narrowed it](531-an-output-folder-made-a-program-fail.md): a program whose names do not show themselves to be locks may again create files.
