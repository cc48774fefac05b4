# Two programs both unlinked one file

> Bug, [continuations](areas/continuations.md).

## How it showed

By reading, and then in a test. Workers take a job from a queue by unlinking its file. On Linux one succeeds. Here all that had looked it up in time did, so the job ran twice.

## Cause

`unlink` looked the object up and then deleted it without a condition, and deleting what is missing succeeds.

## Fix

It deletes only the version that it found. If another came first, it starts again, and so reports `ENOENT` if the file is gone. After eight tries it deletes any version, so that a busy log can still be removed.

## Test

`ConcurrentFilesTest.ofThoseThatUnlinkOneFileOnlyOneSucceeds` fails without the fix. `aFileThatIsWrittenWithoutPauseCanStillBeUnlinked` covers the bound.

## Cost

Two more effects for each race that is lost. A continuation's look-ups have a new kind.

## What was tried against it

A second reader read the fix and its tests, and found nothing.
