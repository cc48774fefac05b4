# A function made the stack overflow inside the node's own code

> Bug, [continuations](areas/continuations.md).

## How it showed

A function on the JVM engine recursed with large frames and opened a file at the end of its thread's stack. The error hit the initialiser
of one of the node's classes, and no function could open a file there until a restart.

## Cause

The JVM engine counted calls and not their bytes, and host calls, class loading and traps all run on the guest's stack.

## Fix

`GuestState` measures the stack, and traps when guest code has used 40 MiB of a thread's 48. It measures only when more calls have nested than
were sure to fit, at 512 KiB each, and the pieces of split functions count too. Charging an estimate for each frame would not be safe: the JIT's
frames have no useful bound, and a small function of the script engine takes 800 bytes in its first compiled form.
A limit of 24 MiB, as the native engine has, failed `JavaScriptTest`, whose 40,000 nested arrays take 31 MiB.

## Test

`GuestStackTest` gives the host a deep recursion of its own at every level of a guest's. Without the fix it fails on the JVM engine.
The first reproduction now opens its file at the deepest point that it can reach, and other functions are unharmed.

## Cost

One system call for each turn on the JVM engine, and one for about every 80 levels of a recursion. A guest thread's stack is 48 MiB of
address space and not 32. How deep a recursion with very large frames gets still depends on the engine and the JIT.
[Journal 195](195-a-move-turned-a-success-into-a-trap.md) raised the two sizes to 120 and 128 MiB.

## What was tried against it

A second reader read the measuring and found no way past it. The depth that depends on the engine is now [a known issue with a test](358-large-frames-nest-deeper-on-one-engine.md).
