# Very large frames nest deeper on one engine than on the other

**This is still open.**

## How it showed

A recursion of 10,000 calls, in a long function with 1,000 locals, succeeds on one engine and traps on the other.

## Cause

Calls are counted alike, but bytes are not. Each engine stops at the end of its own stack, and clang and the JIT decide how large a frame is.

## Fix

None. The engines would agree if preparing charged each call a size that neither can exceed. A compiler may keep any value that a function computes, so
the only such size that we found is 8 bytes for each instruction. The script engine's interpreter has 11,603, which would leave a script about 270 calls
of the native stack, where it is promised thousands. Charging only live locals, as [calls that may pause](195-a-move-turned-a-success-into-a-trap.md) do, would make the
difference rarer and not end it: this function has none. Both were worked out on paper, and neither was built.

## Test

`WideFramesTest.aRecursionOfLargeFramesEndsAlikeOnBothEngines` is expected to fail.

## Cost

None.
