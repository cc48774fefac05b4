# Unwinding and the translation to C are our own

> Decision, [continuations](areas/continuations.md). How does a node stop depending on the versions of wabt and Binaryen? Two passes of our own, as fast and half as dear to compile.

## The problem

Two tools stood between a module and its run, and each was the cause of a defect.

- **wasm2c.** We parsed its C with regular expressions to move bounds checks, so exactly wabt 1.0.32 was needed. On Debian 13 a node
  fell back to the JVM engine.
- **Binaryen's Asyncify** needs 120 times a module's code in memory ([67](67-what-a-function-costs-outside-its-runs.md)), which is 7 GiB for 64 MiB. Its
  version differs between systems, and one version had silently changed two valid modules ([68](68-what-binaryen-is-trusted-with.md)).

## The options

| Option | Verdict |
|---|---|
| Bring wabt 1.0.32 and Binaryen 108 with the build | Not built. Every node would need them built from source, or Node.js for the npm packages. The regular expressions and the memory would stay |
| Asyncify in batches | Not built. It needs our own call graph anyway, and our own linker for Binaryen's renumbered output |
| **Our own two passes, one function at a time** | Kept |

This goes against using a library for everything but our own idea. Capturing a continuation is that idea, and we already replaced wasm2c's
runtime, its bounds checks and its loops. Validation is still Endive's, and optimisation still clang's. The module grew by about 2,000 lines,
setjmp and the reasons for a refusal included.

Asyncify puts a test around every run of statements. We open all the blocks that contain a pausing call at the start of their loop, so one
table reaches any call (`ResumePlan`). An indirect call counts as pausing only if some function of its signature in the table does.

## Is it right?

Each program ran on V8, and here in six ways: on each engine and moving between them at every pause, whole and split into tiny pieces.

- **The specification's tests** of September 2022 without SIMD, and those of control flow from March 2020, which have no block parameters.
  A pause was put before a third of all instructions, so operands were often waiting. Of 665 programs, 552 agreed, with 20,679 assertions
  and 303,000 moves. 110 were refused, for the features that we refuse and one table of 16,000 cases. One differed, in the bits of a NaN, as before.
  Two did not compile: a stack of 32 floats made a variable with the name of the type `f32`. They now agree, and `EngineTest` has that case.
- **Random programs:** 100 from `RandomControlFlow`, with exceptions, and 50 from Binaryen's fuzzer. All agreed.
  `DifferentialTest` keeps eight of each, and takes a property for more.

## Is it as fast?

CPU milliseconds, the best of 8 to 150 runs on a lent machine, as before and after.

| | Native | JVM engine, the worse of two | Largest continuation, bytes |
|---|---|---|---|
| JPEG thumbnail | 10.8, 10.8 | 23.9, 23.9 | 1,331,844 and 1,331,789 |
| To 1,024 pixels of WebP | 64.0, 64.2 | | |
| To AVIF | 88.9, 85.1 | | |
| Preview | 59.4, 56.7 | 208.5, 201.4 | 582,732 and 582,613 |
| Opus | 59.8, 58.3 | 120.9, 122.7 | 1,938,297 and 1,938,150 |
| MP3 | 52.7, 50.5 | | |

Preparing `transcode` fell from 17 s of CPU time to 5, and compiling it from 102 s to 58, in one run of each side by side. Constants and
locals are no longer copied through the stack's variables, and a function has one label for each kind of trap.

Three ways to compile faster lost. Dropping the test for accesses that are certainly in bounds saved 3 to 14% of the time, and `-O1` with
the vectorisers 11 to 20%, but both made the thumbnail 5% slower. A call at each trap in place of a shared label cost 3 to 10% more time.

## What went wrong

- One table for all of a function's calls is more than the JVM engine can split, from a few thousand calls. Tables now have 128 entries,
  and the last leads to the next table.
- clang took 134 s for one function of yosys with 2,086 calls and 286 loops, and over five minutes for another. The vectoriser and the
  register coalescer are to blame. A file that takes over 100 s is now compiled again without optimisation.

## Debian 13

In a root of Debian 13 the build itself failed, on the threads and the extra sources of libavif 1.2. After that `demo` passed. The tests that use the
system's tools found four more things. ffmpeg 7 ignores two of our options for tagging a clip, `heif-enc` needs a plug-in, Binaryen's fuzzer
names its imports otherwise, and SQLite 3.46 calls a null pointer for each temporary file if it knows that it is on WASI.

## What it costs

The translator is in the sandbox's trusted base, where wasm2c and our edits of its output were. It is safe by construction, and does not rest
on validation: every access is checked in terms of the address that it uses, and nothing but numbers passes from a module into the C.
