# What Binaryen is trusted with

> Decision, [continuations](areas/continuations.md). Does preparing a module change what it does? It did twice. Now it is compared with V8.

## The problem

Binaryen 108 silently changed two valid modules. It misreads a loop that takes parameters, and Asyncify takes a function named
`__asyncify_unwind` for its own. The sandbox never depended on Binaryen, since its output is inspected again, but answers did.

## The choice

Blocks, loops and `if`s with parameters are refused, with the reason. LLVM does not emit them, and lowering them ourselves would be
one more rewrite to get right.

A list of forbidden names would have missed the next one, so Binaryen now sees no name that the author chose. Functions get
aliases that are mapped back afterwards for stack traces, and every export but `_start` is dropped.

## Looking for siblings

Each program below ran on V8, and then here on the JVM engine, on the native engine, split into tiny pieces, and moving between the
engines at every pause.

- **The specification's tests,** as of September 2022 and without SIMD, turned into WASI programs that pause on entering functions:
  646 programs with 21,823 assertions. 538 agreed, 107 were refused and one differed.
  The refusals were for tables, references, passive data and block parameters. Those
  took the tests of control flow with them, so we ran the versions from before block parameters too: 9 of 10 agreed, and one has a
  `br_table` that is [too long](66-long-functions-are-split.md).
- **Binaryen's own fuzzer:** 581 programs, all of which agreed. `DifferentialTest` keeps eight of them, and takes a property for more.

The one difference is in the tests that look at the bits of a NaN, on the native engine. We did not trace it further than that
file, whose cases are of the kind where clang turns `x * 1` into `x` and a signalling NaN stays signalling. The documents already
say that a NaN's sign and payload may differ.
