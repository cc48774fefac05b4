# The rest of WebAssembly 2.0

> Decision, [continuations](areas/continuations.md).

## Problem

References, changes to tables, passive data, blocks with parameters and extended constants were refused. Tables and dropped segments are state that
a continuation must carry.

## Options

1. Teach both engines, and add that state to continuations, snapshots and forks. It adds trusted code in two places, and changes a format. Not built.
2. Keep it in the host, behind new imports. It renumbers every function, and changes the same format. Not built.
3. Lower it while preparing, to locals, constants and numeric globals. Chosen, since neither the engines nor any format change.

The cost is in limits and in speed. An entry of a table that changes is a global, passive data becomes code, and an indirect call first calls a function
that looks its entry up. That was not timed. A module that uses none of these features is not rewritten.

## The specification's tests

Debian's sources of wabt and Binaryen do not hold the suite, so it is not in CI. `SpecificationSuite` ran the 147 scripts of the tag v2.0.0 of
WebAssembly/spec, and the seven for relaxed SIMD from commit 7296ef2a4. Each of the JVM engine, the same with every function split, and the native engine gave:

| Commands | Passed | Failed | Passed over |
|---|---|---|---|
| Modules | 1,503 | 0 | 105 |
| `assert_return` | 45,582 | 0 | 117 |
| `assert_trap`, `assert_exhaustion` | 2,396 | 0 | 27 |
| `assert_invalid` | 2,144 | 0 | 0 |
| `assert_malformed` | 736 | 0 | 1,077 |
| `assert_uninstantiable`, `assert_unlinkable` | 19 | 0 | 98 |

What was passed over is in the text format, links modules, or reads an exported global. The kind of a trap was not compared. Scripts were edited in three ways:
imports in `table_copy`, `table_init`, `ref_func` and `global` became definitions; some spellings were changed for wabt 1.0.32; and the `br_table` of
thousands of targets was cut, with its assertions, since it is over the documented limit and its module was refused.

The first run reported twelve invalid modules as failures. They were the driver's: it adds a function and globals, so unknown indices came to exist.

CI compares with V8 instead: `VectorInstructionsTest`, `DifferentialTest` and `ValidationTest`. The first also passed once with 14 seeds, or 7,000 expressions.
