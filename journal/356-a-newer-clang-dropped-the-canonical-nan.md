# A newer clang dropped the step that makes a NaN canonical

> Bug, [continuations](areas/continuations.md).

## How it showed

A node without `clang-19` uses whatever `clang` it has. With clang 22, the square root of a negative number had the sign bit set natively, and not on the JVM engine: 21 of the
specification's assertions gave another NaN. That is [the difference which can fail a replay](238-the-engines-gave-different-nans.md).

## Cause

clang replaces a choice between a constant NaN and a square root that would be a NaN by the root alone. Version 22 brings our test of the result into the form for which it does so.

## Fix

The bits of every constant NaN pass through an empty piece of assembly, so clang cannot know that it is one.

## Test

`NanConstantTest` gives the native engine the form that clang 19 drops too, and fails without the fix. With clang 22, the 21 assertions now give the canonical NaN.

## Cost

It may keep clang from vectorising a loop that stores computed floats. That was not measured. The engine keeps its name, since clang 19 compiled prepared modules rightly.
