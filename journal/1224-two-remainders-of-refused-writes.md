# Two remainders of refused writes had no test (open)

> Bug, [continuations](areas/continuations.md).

## How it showed

[Entry 1121](1121-a-conditional-write-failed-the-run-instead-of-returning-false.md) names both, and a tester of that entry found the second. A program that has created a file since its outdated read gets `conflict` in place of false.
And one that ignores the false, and saves nothing more, succeeds without its write.

## Cause

The host sees calls, and not what a program does with the bytes that it has read or the results that it is given.

## Fix

None, and both were only worked out on paper. The created file may hold the outdated bytes, so forgiving that read would report success for a file that was made of them under a lock.
A program that ignores the false makes the very calls of one that handles it by giving up. Failing both would take away the conditional write's promise that a refusal is only a result.

## Test

`ConcurrentFilesTest.orAfterAnUnrelatedFileHasBeenCreated` and `oneThatTrustsItsLockAndIgnoresTheRefusalFails` are expected to fail. `aProgramMayGiveUpWhenItsConditionalWriteIsRefused` is the latter's twin, and passes.

## Cost

None.
