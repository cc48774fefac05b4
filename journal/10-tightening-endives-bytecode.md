# Tightening Endive's bytecode, and staying with C2

> Decision, [continuations](areas/continuations.md). How fast can WebAssembly run on the JVM? About twice the native time, once its bytecode is rewritten.

## The problem

A thumbnail should cost at most twice its native CPU time. Endive compiles every load, store, comparison and global to
a chain of calls, and leaves it to the JIT to flatten them. C2 gives up inlining in a method as large as
libjpeg-turbo's Huffman decoder, and a shared comparison has one branch profile for the whole module.

## What was tried

Class files are made once, when a module is prepared, so there is time to rewrite them. A 12 MP JPEG of 3.2 MB to
320 px, best of 40 runs, on a shared machine. The native build, with SIMD, took 34.5 ms.

| Bytecode | JIT | ms |
|---|---|---|
| Accesses in line, comparisons left as calls | C2 | 102 |
| Accesses as one call each, comparisons fused with their branches | C2 | 84 |
| Both in line | C2 | 68 |
| **And comparisons used as values, and small operations** | **C2** | **67** |
| The same, after `wasm-opt -O2` / `-O0` instead of `-O1` | C2 | 65 / 848 |
| Bounds checked by the JIT's `checkIndex` intrinsic, with no branch | C2 | 78 |
| Both in line | Graal | 58 |
| `checkIndex` | C1 only | 98 |

The intrinsic was a wrong guess. We expected it to fold the base into the addressing mode, and it made the thumbnail
slower, though an Opus transcode was faster (127 against 147 ms). It came in with "continuation: check bounds with the
JIT's own intrinsic, and in the interpreter too" and left with "continuation: go back to bounds checks that branch, and
compile fewer loops twice". `-XX:-ClipInlining` and switching off loop optimisations changed nothing.

## The choice

C2, with the rewrite. Graal's best is 15% better, but it needed about 100 runs to get there where C2 needed 20. It is
a 24 MB jar behind experimental flags, and it would compile all of a node's Java as well.

A test of the rewritten accesses at every edge found that Endive's *interpreter*, which runs functions too large for a
JVM method, lets an offset wrap a negative address back into memory. The engine now checks that itself.

## What it costs

Warming up. Running `thumbnail`, `preview` and `transcode` in turn on two cores kept C2 busy for all of the first 22 s,
and 70% of that was register allocation. The first call of each took 1 to 3 s. Raising `Tier4BackEdgeThreshold`, so
that a function is not compiled again for each of its loops, raised the rounds done in 25 s from 19 to 29. Every node
pays this after every start, which is the strongest argument for an engine that compiles ahead of time.
