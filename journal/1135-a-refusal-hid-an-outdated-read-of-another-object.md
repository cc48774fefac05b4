# A refusal hid an outdated read of another object

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of [entry 1121](1121-a-conditional-write-failed-the-run-instead-of-returning-false.md) had a function open two objects, which a client then changed. It took a lock, read both, had a conditional write of the first refused, and released the lock.
Then it tried that write again, and saved what it had read of the second. It succeeded with the outdated value, three times out of three.

## Cause

Once one suspect is stale, no other is looked up. That was safe while it failed every later write. Now the first could be forgiven, and with the lock released nothing looked up the second.

## Fix

A refusal no longer counts if a lock is taken or released while a suspect has not been looked up.

## Test

The case `swap_again_after_another_stale_read_and_the_release` of `ConcurrentFilesTest.anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween` failed without the fix. The tester's case is now a `conflict`.

## Cost

Such a program can fail as `conflict` even if the second object was current, as it did before entry 1121.
