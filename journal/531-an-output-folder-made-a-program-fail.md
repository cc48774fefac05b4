# A program with an output folder or a temporary file failed if its input was overwritten

> Bug, [continuations](areas/continuations.md).

**This is fixed for new files only.**

## How it showed

[The fix for stale reads](366-a-stale-read-under-a-lock-is-saved-elsewhere.md) listed it as a cost. A program opens its input, makes a folder or an `O_EXCL` file, reads, and saves its result elsewhere. If
somebody had overwritten the input, it failed as `conflict`, although it has no lock and is promised the version that it opened.

## Cause

Every name that was created exclusively counted as a lock.

## Fix

A name is now known to be a lock if it is called so, or once it is deleted. Until then a run that has read an outdated version may still save a file, on the condition that there is no such object.
That overwrites nobody's update. If the run then deletes the name, the deletion is made and the invocation fails as `conflict`.

**Overwriting stays a `conflict`, and no safe fix is possible.** Up to that save, the program makes the very calls of one that locks with a folder of any name, and whose save would undo the last
holder's. Only the later removal tells them apart. Holding the save back until then would hide a closed file from others for the rest of the run. That was worked out on paper.

## Test

`ConcurrentFilesTest.aProgramWithoutALockSavesTheVersionThatItOpenedButOverwritesNothingWithIt` has five cases, which fail without the fix. `aFolderThatIsRemovedWasALockWhateverItIsCalled` has the late failure.
`aProgramWithoutALockReplacesItsOutputWithTheVersionThatItOpened` shows what is left, and is expected to fail.

## Cost

Under a real lock with an unusual name, a new file can be made of an outdated version. The invocation then fails and lists it, unless it never deletes that lock. Writes of the SDK's are refused as before.
A continuation has two more flags.
