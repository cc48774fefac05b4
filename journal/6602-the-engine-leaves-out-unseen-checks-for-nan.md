# The native engine leaves out checks for NaN that nothing can notice

> Decision, [continuations](areas/continuations.md).

The question was what the engine costs every job. Each figure is guest CPU over that of the engine as it was, by the method of [6600](6600-a-jpegs-lanes-keep-values-in-groups.md). Differences under 0.04 are noise.

| The engine | JPEG: 640, 2,048 | HEIC: generated, real-shaped | Opus, MP3 |
|---|---|---|---|
| Without bounds checks | 0.96, 0.98 | 0.98, 0.97 | 0.94, 0.94 |
| Without polls | 1.02, 1.06 | 0.96, 0.98 | 0.97, 0.99 |
| Without counting calls | 0.99, 0.97 | 0.94, 1.00 | 0.94, 0.98 |
| **Without making NaNs canonical** | | | **0.91, 0.83** |
| With `-O3` | 1.07, 0.96 | 0.98, 0.99 | |
| Tuned for Zen 4 | 1.05, 1.02 | 0.95, 1.00 | |
| With aligned loops and functions | 1.00, 1.03 | 1.02, 1.00 | |
| With another placement of blocks | 0.98, 1.00 | 1.03, 1.05 | |
| With AVX-512 | **1.26,** 1.03 | 1.00 | 0.96, 0.98 |
| The same, if it may not make vectors of straight code | 1.00, 1.04 | 0.92, 0.99 | |

So no flag is worth a second kind of library, and the sandbox stays as it is. Only the NaNs stood out.

## The change

[Preparing](238-the-engines-gave-different-nans.md) makes a result canonical if its local is exposed anywhere in the function, and compilers use one local for many values. `NanChecks` follows each value along every path,
and through shuffles, choices and signs. A check that stays is now a comparison and a blend with a weak constant. Its assembly had kept clang from making vectors of any loop that stores floats.

| Option | Opus | MP3 |
|---|---|---|
| The analysis, with a branch for each scalar check | 0.97 | 0.94 |
| With a choice | 0.96 | 0.92 |
| **With the weak constant** | Not timed by itself | 0.91 |

Preparing would have been the simpler place. But a saved continuation names its code by the hash of what preparing wrote, so code that was lost and deployed again would no longer have resumed it.

**The engine keeps its name.** Old and new libraries give the same bits, and a new name would have put every function on the JVM engine after an upgrade, until it was compiled again. Code that was compiled before gains nothing.

`NanChecksTest` compares 400 random functions with the JVM engine, which keeps every check.
