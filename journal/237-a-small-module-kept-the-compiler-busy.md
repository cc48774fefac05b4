# A small module could keep the compiler busy for an hour

> Bug, [continuations](areas/continuations.md).

## How it showed

A random module of 160 KB kept clang busy for over a minute a file. By reading, each file had 100 s and then 300 s more, and the module an hour.

## Cause

No limit depended on the module's size, and none on the sum over its files.

## Fix

`Job` adds up the CPU time of its processes. The optimiser has 20 s and 1 s for each 3 KiB of the module, which is about six times what real code
needs. Files that are left get as much again without optimisation, and after that the module runs on the JVM engine. Each step in Java has 60 s
and 1 s for each 32 KiB. These are CPU times, so a busy node refuses no more than an idle one.

## Test

`ToolchainTest.filesThatTheOptimiserHasNoTimeLeftForAreCompiledWithoutIt` and `aModuleThatKeepsEveryCompilerBusyIsRefusedWhenItsCpuTimeIsSpent` use a
compiler that never ends. They cannot be built without the fix, since they pass the limit. The module of 160 KB was not kept. One of its shape, of 130 KB,
now gets native code in 52 s on three cores.

## Cost

A module that is very hard to optimise for its size now runs slower.

## What was tried against it

A second reader read how the time is added up and how the files that are left are found, and found nothing.
