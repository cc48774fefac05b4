# Long functions are split, and nothing is interpreted

> Decision, [continuations](areas/continuations.md). What runs a function that is too long for a JVM method? It is split. Nothing is interpreted.

## The problem

The JVM allows a method 64 KiB of bytecode. Endive interpreted any function that did not fit, and that put two things on the
node's heap, outside every budget: the function's parsed code, at about a hundred times its size, and a frame for each call,
with no limit on depth. Nine calls of a 78 KB module stopped two nodes of three. The interpreter also needed its own polling and
its own bounds check, because it let an offset wrap an address.

## Options

- **Refuse such modules.** The main loop of SQLite is such a function, as that of any interpreter is. Not built.
- **Count the interpreter's frames.** It leaves the parsed code on the heap, and two sandboxes to keep right. Not built.
- **Split the bytecode.** ASM gives up on a long method before we see it, so this would mean changing Endive. Not built.
- **Split the WebAssembly.** Runs of instructions are outlined into new functions until what is left is short.

The first design for the last option passed the live locals to each piece and back. It fails on the very module that showed
the defect: with 4,000 locals, passing them is as long as the code that was moved, so the caller never shrinks. So a split
function keeps all its locals in one array for each call, which its pieces share, and which draws on the function's budget.
Values that a branch carries go through that array too, so every piece has the same type.

## How it is checked

Splitting only matters for long functions, so the tests also force it on every function, with pieces of a few instructions.
[68](68-what-binaryen-is-trusted-with.md) has the comparisons with V8, all of which ran in that form too.

## The cost

About 700 lines, against the 100 that went. Locals in an array are slower than in registers, and a branch out of deeply nested
pieces returns through each of them. We did not measure either against the interpreter. One `br_table` is never split, so the
specification's test with 16,000 cases, which used to be interpreted, is now refused with a reason.
