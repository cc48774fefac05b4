# Very large frames nest deeper on one engine than on the other

## How it showed

A recursion of 10,000 calls, in a long function with 1,000 locals, succeeds on one engine and traps on the other.

## Cause

Calls are counted alike, but bytes are not. Each engine stops at the end of its own stack, and clang and the JIT decide how large a frame is.

## Fix

Both engines count a call once for each 64 locals and operands of its function (`CallWeight`), against the same 50,000. That follows from the module alone, and is now the only way to trap for depth in a call that cannot pause.
Both may use 248 MiB of stack, which is about 80 bytes for each value. The JIT's first frames [take about 48](195-a-move-turned-a-success-into-a-trap.md).

The count cannot prove that this is enough, since a compiler may keep values that the function never names. A count that could would leave a script about 270 calls. So the end of the real
stack is no longer a trap. The run is refused memory, as on a node that is full, and the platform and not the function fails if no attempt has room. That takes frames of over 5 KB from a function with few locals.

## Test

`WideFramesTest` has the first reproduction. It also finds the deepest recursion that fits natively, for four sizes of frame, and requires the same depth of the JVM engine as that warms up.
A third test has frames that only clang makes large. All but the smallest size fail without the fix.
`aFunctionWithManyLocalsNestsAsDeeplyAsAnyOther` shows the depth that this costs, and is expected to fail.

## Cost

A function with many locals nests less deeply than it could natively, even if few are live: 1,000 locals allow about 3,100 calls. A guest thread has 256 MiB of address space, which is paid for only as it is used.
A native call loads one more word, and preparing decodes each function once more. Neither was measured. Both engines have new names, so all code is compiled again.

## What was tried against it

A second reader had 200 clients call recursions of up to 200 MB, some of which paused, on a native node of 512 MiB and a JVM one of 1 GiB. Both lived and overflowed no stack. Most calls were refused as `overloaded`, and on the small node some were `timed_out`.
Optimised C and Rust still nest 49,900 calls, and a script 17,552. A C function that had 69 locals because it was built with `-O0` counts twice, and trapped at 49,900.
