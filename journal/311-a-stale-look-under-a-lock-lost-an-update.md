# A look at an older version under a lock still lost an update

> Bug, [continuations](areas/continuations.md).

## How it showed

Three programs that are correct on one machine open a file for reading, and look at it only once they have the lock. One replaces the file if
its size is small, one appends a record that names its own offset, and one reads a byte and then the whole file through a second descriptor.
With another write between the opening and the lock, each succeeded, and saved what it had computed from the older version.

## Cause

`ReadSet` did not count a size as read under the lock. And it let a read of the new version excuse what had been read of the old one, which
is right only for what was read before the lock.

## Fix

A size counts, if its version was pinned before the lock. Once such a version turns out not to be the latest, any change of the file is a
`conflict` until the program has released its locks.

## Test

Three cases of `ConcurrentFilesTest.anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween`, which were seen to fail without the fix.
That class then passed on 2,000 seeds, and the reproductions of journals 206 to 208 still pass.

## Cost

One more flag for each file read. Any folder that a program has made counts as a lock, so one that then reads through an older descriptor,
and later changes that file, gets `conflict` in a race even if it has read the file again.
