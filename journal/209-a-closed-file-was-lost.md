# A file whose close had succeeded was lost

> Bug, [continuations](areas/continuations.md).

## How it showed

The documents admitted that a function which is stopped for its CPU time may lose the last file that it closed. Reading the code showed a
second way: closing a file saved nothing while another descriptor could write it, so any failure then lost it.

## Cause

A closed file is saved just before the next effect. Every other failure still made that save, but the stop for CPU time skipped it, and a run
with no time left could not take the answer to an effect.

## Fix

That stop now ends the run as any failure does. The limit is checked before guest code runs, and no longer before a host call takes its answer.
Closing any descriptor that could write the file makes it due.

## Test

`FilesTest.aFileThatWasClosedIsSavedEvenIfTheProgramIsThenStoppedForItsCpuTime` and
`aFileThatWasClosedIsSavedEvenIfAnotherDescriptorIsStillOpenOnIt` fail without the fix.

## Cost

A file with several descriptors may be saved more often. If an attempt is lost just after such a save, and its replay gets further in the same
CPU time and renames that file, the invocation fails as `replay_diverged` and not as `cpu_limit`.

## What was tried against it

A second reader confirmed by reading that a replay can diverge, as the cost says. It needs a rename or removal of the last closed file, near the limit.
[Journal 365](365-a-replay-near-the-cpu-limit-diverged.md) fixes that.
