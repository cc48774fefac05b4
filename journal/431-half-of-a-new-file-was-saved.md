# Half of a file that was created with `O_EXCL` was saved

> Bug, [continuations](areas/continuations.md).

## How it showed

By reading, and then in a test. A program creates a file with `O_EXCL`, writes half of it, looks another name up, and fails. The object then holds that half.

## Cause

Such a file may be a lock, so it is created before the next look-up. That saved whatever had been written by then.

## Fix

It is created empty, and its bytes are saved when it is closed or synced, like those of any file.

## Test

`ConcurrentFilesTest.aFileThatWasCreatedExclusivelyIsEmptyUntilItIsClosed` fails without the fix.

## Cost

One more write if nothing is written to it after that look-up. Others see a lock file's contents only once it is closed or synced.

## What was tried against it

A second reader read the fix and its test, and found nothing.
