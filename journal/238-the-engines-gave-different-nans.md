# The engines gave different NaNs, so a replay could fail half way

> Bug, [continuations](areas/continuations.md).

## How it showed

A function printed the mean of no items between two appends. Replayed on the other engine it printed the other sign, and failed as `replay_diverged`.

## Cause

WebAssembly leaves the sign and payload of a computed NaN open, and clang and the JIT chose differently. Separately, Endive's `f32.copysign`
takes the number 4,290,772,992 for a negative one, which I found by reading it.

## Fix

`Normalisation` rewrites the module once, for both engines: a result of arithmetic that is a NaN becomes the canonical one. It leaves out that step
where the result goes only to more arithmetic or to a comparison. Doing it at stores instead would have destroyed the payloads that interpreters keep in NaNs.
The JVM engine calls `Math.copySign` itself.

## Test

`SameOnBothEnginesTest`: `everyNanThatArithmeticGivesHasTheSameBits`, `aNanHasThoseBitsByWhicheverWayItIsSeen` and
`aSignIsCopiedFromANumberThatLooksLikeTheBitsOfANan` fail without the fix. `aNanThatIsOnlyMovedKeepsItsBits` passes with and without it.
The first reproduction now succeeds on its second attempt, with both appends.

## Cost

A comparison and a selection for each computed float that is stored, passed or returned. I did not measure it. C prints 0.0 / 0.0 as `nan`, and never as `-nan`.

## What was tried against it

A second reader followed values through branches and blocks, and required the canonical bits wherever the specification's tests expect a NaN. Both engines gave them, but [not with clang 22](356-a-newer-clang-dropped-the-canonical-nan.md).
