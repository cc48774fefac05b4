# Very large frames nest deeper on one engine than on the other

> Bug, [continuations](areas/continuations.md).

## How it showed

A recursion of 10,000 calls, in a long function with 1,000 locals, succeeded on one engine and trapped on the other.
The first fix counted a call once for each 64 locals and operands. Then C that was built with `-O0` trapped long before 50,000 calls, though it had run on both engines.

## Cause

Calls were counted alike, but bytes were not. Each engine stopped at the end of its own stack, and clang and the JIT decide how large a frame is.
A compiler that does not optimise makes a local of each intermediate value: a C function of 27 lines had 547. The JVM's interpreter keeps them all in each frame, so they had to count.

## Fix

- Preparing merges locals that are never needed at the same time (`LocalSharing`), in functions that have over 32 and lose a quarter by it.
- Both engines allow 50,000 calls, and 3,200,000 locals and operands in all of them (`CallWeight`). Nothing is rounded up any more. Both counts follow from the module alone, and are the only way to trap for depth in a call that cannot pause.

So 50,000 calls fit unless each really holds over 64 values. Some such limit must remain, since 50,000 frames of 1,000 live numbers are 400 MB. This one is about what the native engine's first stack of 24 MiB could hold of numbers of 64 bits.

Both engines may use 248 MiB of stack, which is about 80 bytes for each value. The JIT's first frames [take about 48](195-a-move-turned-a-success-into-a-trap.md).
The count cannot prove that this is enough, since a compiler may keep values that the function never names. A count that could would leave a script about 270 calls. So the end of the real
stack is no trap. The run is refused memory, as on a node that is full, and the platform and not the function fails if no attempt has room. That takes frames of over 5 KB from a function with few locals.

## Test

`WideFramesTest` has the first reproduction. It also finds the deepest recursion that fits natively, for four sizes of frame, and requires the same depth of the JVM engine as that warms up.
Functions with 69 and with 1,000 intermediate values nest 49,900 calls, and one with 66 live numbers 45,000. All three trapped under the first fix.
A reviewer took the parts out one by one. Without merging, the cases of 69 and 1,000 fail, and with rounding that of 66. Without the count of values and without merging, only the search for the deepest recursion of 2,000 locals fails.
The first reproduction fails only if the JVM engine's old limit of 24 MiB on split frames is put back too. That limit alone fails the same search.
The case that was expected to fail had 69 unused locals, and the fix had changed it. It is back, and fails without merging.
`LocalSharingTest` runs 3,000 random functions on V8, before and after their locals are merged.

## Cost

A guest thread has 256 MiB of address space, which is paid for only as it is used. Each call of a function that calls others adds to one more counter and subtracts from it, and preparing decodes each function twice more. Neither was measured. The JVM engine has a new name, since its earlier code passes other weights.

## What was tried against it

A second reader had 200 clients call recursions of up to 200 MB, some of which paused, on a native node of 512 MiB and a JVM one of 1 GiB. Both lived and overflowed no stack. Most calls were refused as `overloaded`, and on the small node some were `timed_out`.
That was before locals were merged.

Later a second reader checked the argument for merging line by line, and compared 99 modules of 60 random functions with V8's results for the untouched modules. They had all four types, parameters, locals that are read before any write,
`br_table`, dead code, blocks with results, and exceptions, and were moved at about 40,000 pauses. A fifth also ran natively. None differed, though two faults that were planted in the merging showed at once. A function of 3 MB with 50,000 nested loops took 5 s on a busy machine. But [the native engine had kept its name](960-one-name-stood-for-two-kinds-of-native-code.md).
