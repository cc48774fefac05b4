# The JVM engine miscompiled a branch to a function's own label, and refused some valid modules

> Bug, [continuations](areas/continuations.md).

## How it showed

A function that returns 42 natively returned 7 on the JVM engine. Others like it failed to deploy, as did one whose unreachable code had nested conditionals.

## Cause

If a body ends in `end end`, Endive gives the last `end` the inner block's scope, so a branch to the function keeps the wrong operands.

## Fix

`ClassCompiler` puts a `nop` before each body's last `end`. `Normalisation` also drops all code that can never run, so no engine meets it.

## Test

`SameOnBothEnginesTest.aBranchToTheFunctionsLabelReturnsWhatItCarriesThoughTheFunctionEndsAsABlockDoes` and
`ValidationTest.codeThatCanNeverRunMayHaveNestedConditionalsWithResults` fail without the fix. The three first functions now return 42 on both engines. The program with conditionals that was first refused was not kept. Of 900
random valid ones of its kind, six failed before, and none does now. All that I looked at end in `end end`, so it was probably this same bug.

## Cost

None.

## What was tried against it

A second reader ran the specification's tests of branches, blocks and unreachable code on both engines, and found nothing.
