# The limit on the JIT left scripts uncompiled

> Bug, [continuations](areas/continuations.md).

## How it showed

By asking the JVM which compilations it gave up, after [entry 743](743-a-small-function-made-the-jit-take-a-gigabyte.md) had limited each to 128 MiB. On the JVM engine, a script that uses classes, generators and exceptions
took 1.3 to 2.3 s of CPU time however often it was called. Without the limit it settled at 0.54 s.

## Cause

C1 cannot compile the function that interprets scripts, and C2 needs up to 194 MB for it once it has seen varied code. So that function stayed in the JVM's interpreter for as long as its code was loaded.
The limit had been chosen by the compilations that succeeded under it.

## Fix

The limit is 320 MiB.

## Test

`JitMemoryTest.theLimitLeavesRoomToCompileWhatRunsScripts` fails with the old limit. The case of the hostile function keeps its bound of 500 MiB, and peaks at 323.

## Cost

A hostile function can make each compiler thread take 320 MiB for a moment, which is outside every budget. One limit serves both compilers.

## What was tried against it

A reviewer checked that the case of the hostile function is as strict as before. Without a limit it fails, at 719 MiB.
