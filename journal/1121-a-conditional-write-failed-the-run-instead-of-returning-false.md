# A conditional write failed the run instead of returning false

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of [entry 658](658-reads-of-tasks-and-of-the-sdk-lost-updates.md) had a function open a counter, create a marker on the condition of absence, and add one in a loop of conditional writes. 10 of 24 calls failed as `conflict`. None did before that fix.

## Cause

The marker counts as a lock, and the counter's version was outdated when it was read under that. Every write then failed the run, even one whose own condition would have refused it.

## Fix

A write on the condition of the outdated version returns false. Once the program has been told so, and has read the same bytes of a newer version, the outdated read no longer counts against it. Either of the two alone changes nothing.

## Test

The case `swap_again_after_a_refusal` of `ConcurrentFilesTest.aProgramThatHasReadTheNewerVersionMayReplaceIt` failed without the fix. Two new cases guard the other side: a retry that reads nothing, and a second read without a refusal.

## Cost

The continuation's format has changed. The write is still a `conflict` if the program has unsaved changes, or has created a file since the outdated read, since those may hold what it read.
That stays open. `ConcurrentFilesTest.aConditionalWriteMayBeTriedAgainWhileAnUnrelatedFileIsUnsaved` shows the first of the two, and is expected to fail. [Entry 1224](1224-two-remainders-of-refused-writes.md) has the rest.

## What was tried against it

Counters that try again under the lock, after its release or under the next one each counted 24 of 24 calls on three nodes. One that answered the refusal with an unconditional write got conflicts, and lost nothing.
But a refusal could [hide an outdated read of another object](1135-a-refusal-hid-an-outdated-read-of-another-object.md). And a program that ignores the false, and saves nothing more, now succeeds without its write.
