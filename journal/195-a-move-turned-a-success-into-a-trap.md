# A move turned a success into a trap

> Bug, [continuations](areas/continuations.md).

## How it showed

A recursion of 40,000 calls with 30 live numbers in each read a byte at the bottom. It succeeded if a window had the byte, and trapped
if it had to pause, as it does after a move.

## Cause

A saved stack could be only 8 MiB, and that was noticed only while it was being saved. Whether a call pauses depends on moves and on sharing.

## Fix

- Prepared code counts what its frames would take if they were saved (`ResumableFunction`). Every host call that may pause checks that
  count, whether or not it pauses.
- The limit is 16 MiB, so the recursion above succeeds. It is less than either engine has room for, so that it is met first.
- That recursion also trapped on the JVM engine, whose frames are about five times as large, so a move between engines had the same
  effect. Its stack may now be 120 MiB, which [is paid for](196-stacks-and-histories-were-in-no-budget.md). At 40,000 calls, both engines ran
  frames of 60 numbers, and neither ran 75. For frames that large which never call the host, the engine and the JIT still decided, until [journal 358](358-large-frames-nest-deeper-on-one-engine.md).

## Test

`DeepStackTest` has a recursion that succeeds either way, and one that traps either way. Both fail without the fix.

The first reproduction now succeeds either way.

## Cost

Each function that may pause does one addition, and one store before each call that may pause. This was not measured. Prepared modules have
a new format. A stack that would take over 16 MiB to save now traps at such a call even if it would not have paused.

## What was tried against it

A second reader checked that the count starts from zero at each turn and is worked out again while rewinding, and found nothing.
