# A hostile review of the compiler passes, sharing and signed requests

> Decision, [testing](areas/testing.md). Do the compiler passes, sharing and signed requests withstand an attacker? Two decoders disagreed, and silent strangers could shut a node. Both are mended.

A reader who had written none of it attacked the unwinding pass, the translator to C, shared prefixes, captured start-ups, renditions,
forms, policies and triggers. Three attacks worked.

## Two decoders read two programs

Endive validates a module, and our own decoder reads it for the translator, which checks no types. In code that can never run, a `select`
may name the type `(ref null N)`. That instruction has four bytes for Endive, and had three for us. So the eight bytes of a constant that
followed could be instructions to the translator alone. An `i32.div_s` by the `i64` 2^32 passed its test for zero, and SIGFPE ended the JVM.

Refusing that one encoding would have left the next one open. `Inspection` now requires that both decoders agree on where every
instruction ends. Mutating 20,000 modules at random had not found this. Reading the two decoders side by side did.

## Silence was enough to shut a node

| A stranger's silent connections | Before | Now |
|---|---|---|
| Upload forms that never come to their signature | 32 made every form get 503 | 512 change nothing |
| Downloads of a public object that are never read | 500 made every GET and PUT of 1 MiB get 503, with a key too | Only other strangers get 503 |

A stalled body is waited for ten minutes. [Journal 107](107-browsers-speak-s3.md) had accepted the first row, and gave unsigned forms a budget.
That budget is gone. A form's first 24 KiB are awaited through the narrow window, as a request's head is, and only then parsed. Public
objects and renditions draw on a part of the budget for objects, which sets nothing aside.

## What held

| Attack | Result |
|---|---|
| 61,100 small functions, with every numeric instruction on every type, and random control flow | The validator and V8 agree on all |
| 105 random programs with deep operand stacks, exceptions, counted loops and accesses at the memory's end, on both engines and moving | The same as V8. For 32 of them the C trapped on undefined behaviour and on any access that begins past the end |
| 36 with hundreds of pausing calls in one function, and 2 with 1,100 functions, on the JVM engine | The same as V8 |
| 17 modules that loop, recurse, confuse types or reach for the unwound stack | Each traps, ends or meets its CPU limit |
| 400 runs from one captured start-up, each scribbling on its memory | Each found the same memory |
| About 13,000 calls of one script under four keys, in twelve ways of looking at its inputs, while its source was overwritten. Half met kills and a pause | No answer held another call's data, an old version, or anything beyond its grants |
| 846 versions under a trigger and 769 renditions, during those faults | None fired twice or never, and none was stale |

## What is open

- Endive fails on one valid random program, whose unreachable code has nested conditionals with results. The module is refused.
- Some invalid modules are accepted, mostly where exceptions are used and the fault is in code that lowering drops. What remains is validated.
- clang took over a minute for parts of a 160 KB random module that has 550 pausing calls in each of four functions.
- Strangers can still shut one another out of public objects and renditions, for as long as a stalled body is waited for.
