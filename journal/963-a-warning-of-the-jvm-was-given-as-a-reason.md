# A warning of the JVM was given as the reason for the slower engine

> Bug, [continuations](areas/continuations.md).

## How it showed

In a node's log. Why a module had no native code began with four lines of the JVM's about restricted methods, and the path of a jar on that node. The same text is kept in the module's record.

## Cause

The process that translates a module read a constant of `NativeGuest`, which made that class link its calls of native code. All that such a process prints is its complaint.

## Fix

The translator no longer touches that class.

## Test

`RefusalTest` requires the exact reason, and fails without the fix.

## Cost

None.
