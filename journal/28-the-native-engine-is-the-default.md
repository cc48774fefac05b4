# The native engine is the default

> Decision, [continuations](areas/continuations.md). The JVM engine, or native code? Native, because it needs no warming up.

## The problem

On the JVM engine every node spends 20 to 30 s of CPU time compiling the codecs after every start, and first calls take
0.7 to 2 s. A restarted node missed its deadlines, and so did contact sheets, which are allowed three times their
native time.

## Both, side by side

CPU milliseconds for one call, on a shared machine. "C" is the same source on Debian's codecs, with SIMD.

| | JVM, first call | Native, first call | Native, best of 12 | C |
|---|---|---|---|---|
| 12 MP JPEG thumbnail | 652 | 75 | 69 | 43 |
| H.264 preview | 1,903 | 111 | 77 | 37 |
| 10 s to Opus | 1,266 | 227 | 160 | 88 |
| 10 s to MP3 | 899 | 99 | 94 | 50 |

Both engines gave the same bytes for each. We expected native code to be much faster when warm too, and it is not:
`bench capture` put its thumbnail at 1.65 times C, and the JVM engine's at 1.48, 1.76 and 1.86 in three runs. On a
quieter core another photo gave 1.51 against 1.94. The goal of 1.35 is missed. Both are scalar and check every access.
Guard pages were not tried, since they need a signal handler beside the JVM's. The whole gain that we can show is that
there is no warm-up. [Journal 39](39-a-thumbnail-skips-what-it-does-not-need.md) closes the gap, and
[41](41-first-calls-and-many-functions.md) compares the engines with many functions.

## Choices inside it

- **Only wasm2c's functions are kept.** Its runtime installs signal handlers and has one call counter for the process.
  The 69 lines of `binding.h` replace it, and Java adds a poll at each backward jump. That edits generated C, so
  the version of wabt is pinned, and a node with another does not compile.
- **`-O2`.** `-O1` compiled `thumbnail` in 52 s of CPU time instead of 63, and ran in 57 ms instead of 53.
- **One node compiles, under a claim in the store,** while the JVM engine serves. Compiling at deployment would make
  that take minutes on two cores. Compiling on each node would cost the cluster a minute for each node and function.
- The tests run each program on both engines, and again changing engine at every effect. They caught clang dropping
  the stores that name the guest's stack, which nothing that it could see ever read.

## What it costs

A compiler on at least one node, and clang in the trusted base. A checkout spends about four minutes of CPU time once,
before its first cluster, on the shipped functions.
