# Vectors through the runtime

> Decision, [continuations](areas/continuations.md).

## Problem

Modules with SIMD were refused. Our codecs could have no kernels, and users had to build theirs again without it.

## Decisions

**One source for a kernel.** Kernels use clang's `wasm_simd128.h`. For the native build, `functions/native/wasm_simd128.h` defines the built-in
functions that it rests on, with the native engine's own `vectors.h`. SIMDe was not tried: it would be a second definition of every
instruction, with its own meanings for the relaxed ones.

**Accesses.** An access to part of a vector is an integer access and a pure operation. A whole vector is one more width of the existing access.
So the code that combines bounds checks did not change.

**The JVM engine** rewrites vectors as pairs of `i64`, in WebAssembly that Endive validates again. Java helpers were not built: C2 stops inlining
in large methods, so each instruction would need its own. Two things were not obvious:

- `(v128)` and `(i64, i64)` become one type, and an indirect call must tell them apart. Such a type gets padding parameters.
- I allowed 100 vector parameters. Endive then fails on the results, and emits an indirect call that does not verify. So a vector counts as two.

**Relaxed instructions** have x86's meaning where that is one instruction, and otherwise the strict one.

**The guest's compiler does not vectorise plain loops,** since the native engine gives those 256 bits. The other setting was not timed.
`-fno-vectorize` is undone by any later `-O2`, so the options are LLVM's own.

## What went wrong

- I read the machine code of every intrinsic. The portable forms of `pmin` and `pmax` took two instructions, and the pairwise additions three or
  four. They now name x86's instructions.
- The portable bit mask of bytes was right on x86 and wrong on ARM, where a comparison's lanes are unsigned `char`. Running it under QEMU showed that.
  My first fix broke the mask of 64-bit lanes. 212 intrinsics now give the same hashes on ARM, plain x86-64 and x86-64-v3, NaNs of arithmetic aside.
  The engine as a whole has not run on ARM.

## Cost

| Bytes | Before | With the flags | With the kernels of entry 1662 |
|---|---|---|---|
| `thumbnail.wasm` | 4,056,473 | 4,043,335 | |
| `preview.wasm` | 3,400,412 | 3,382,225 | |
| `transcode.wasm` | 1,396,420 | 1,391,962 | 1,399,325 |
| The same, prepared | 3,308,123 | 3,309,311 | 3,331,263 |
| Its native code | 3,025,917 | 3,020,221 | 3,032,789 |
| Its largest continuation, AAC to Opus | 723,981 | 723,981 | 723,981 |
