# A loop is checked before it starts

> Decision, [continuations](areas/continuations.md). And what does it cost other code? A third and more, until checks were made together and before each loop.

## The problem

Thumbnails were near their native build, but only because their one hot loop had been fitted to the engine by hand.
Previews, transcodes and whatever users bring paid for a bounds check at every access and a poll at every turn.

Times are CPU ms for one call outside a cluster, the best of 11 to 41, with the builds of one row run in turn on two cores
of a busy host. Medians were up to twice that whenever a neighbour shared the core.

## Where it went

Unsafe builds, to find the most that could be gained:

| | As it was | No call counts | No checks | Nor polls | C |
|---|---|---|---|---|---|
| Thumbnail | 24.7 | 24.3 | 23.1 | 22.7 | 22.2 |
| Preview | 49.5 | 49.6 | 45.9 | 46.2 | 28.9 |
| Opus | 133 | 132 | 90 | 80 | 98 |
| MP3 | 147 | 146 | 110 | 106 | 94 |

We had believed that `restrict` kept the memory's base and size in registers. The machine code loaded both again after
every store. Asyncify, which we suspected again, was left alone: the time is in leaves, which it does not touch.

## Options

| | Verdict |
|---|---|
| Guard pages | Not built: they need a signal handler beside the JVM's |
| Reserve 4 GiB, and look for stray pages before each effect | Not built: a hostile function could touch all of it first |
| A fast and a slow copy of each loop | Not built: more to compile, and the next needs no slow copy |
| **Move checks earlier, but only those that are certain to be made** | Kept |

Nobody sees the memory of a function that has trapped, so it may trap early as long as no call and no other kind of trap
comes between. Accesses a constant apart then share one check. A loop with one way out, on a counter, has its first and
last addresses checked, and runs up to 1,024 turns with neither checks nor polls. About half of the codecs' loops are such.
clang makes vector instructions of them, so the module stays scalar, and the JVM engine still runs it.

| | As it was | Base and size in variables, neighbours together | And counted loops |
|---|---|---|---|
| A photo to 1,024 pixels of WebP | 184 | 172 | 154 |
| Opus | 133 | 96 | 91 |
| MP3 | 146 | 121 | 109 |

Each access is rewritten in terms of the address that was checked, so a wrong analysis cannot reach outside the memory.
`EngineTest` holds 600 random loops to the JVM engine's traps and memory. It caught each of eight mistakes that we put in on
purpose, and 9,000 further loops showed no difference.

## What that changed for the functions

- A loop that the guest's compiler has unrolled in part is not vectorised. Forbidding all unrolling made a matrix product
  three times as fast, and a 3 x 3 blur 14 times as slow. So the SDK forbids only the partial kind.
- Strength reduction, which [journal 39](39-a-thumbnail-skips-what-it-does-not-need.md) switched off, is back: Opus went from 93 to 83.
- The resizer's two sums to a word were now slower than plain loops. It blends rows first, and agrees with the old one to 55 dB.
- H.264's arithmetic decoder had not been inlined after all. With the new order of resizing, a preview went from 46 to 39.
- Eight sums in Opus's resampler gained 3%, because clang paired them instead of making one vector. Huge pages from 4 MiB
  gained a preview under 1 ms. Neither was kept.

## The result

Each figure is the worst of three such runs. The small programs ran once, against `-O3 -march=x86-64-v3`.

| | Before | After | C | After, over C |
|---|---|---|---|---|
| Thumbnail | 24.6 | 23.1 | 22.4 | 1.03 |
| Contact sheet of six | 133 | 124 | 122 | 1.02 |
| Preview of a keyframe | 48.9 | 34.0 | 29.7 | 1.14 |
| Opus | 134 | 82 | 100 | 0.82 |
| MP3 | 147 | 105 | 94 | 1.11 |
| PNG thumbnail | 99 | 81 | 82 | 1.00 |
| A photo to 1,024 pixels of WebP | 185 | 145 | 100 | 1.44 |
| Preview 950 ms past a keyframe, one run | 532 | 410 | 195 | 2.10 |
| Blur | 74 | 11 | 12 | 0.9 |
| Matrix product | 56 | 8.7 | 9.7 | 0.9 |
| Edit distance | 26 | 16 | 15 | 1.0 |
| SHA-256's rounds | 26 | 24 | 23 | 1.0 |
| `qsort`, from different C libraries | 30 | 32 | 11 | 2.8 |

These were taken before a later fix, which also polls for the CPU limit after each bulk copy and each long function. Its cost
on the codecs has not been measured.

Opus beats its yardstick, which is Debian's build for any x86-64, while the engine compiles for AVX2.

## What it costs, and what is left

The engine reads wasm2c's lines more closely, in nearly 600 lines of Java. Compiling takes 5 to 8% longer. The JVM engine, once warm, is
slower with the new modules: thumbnails 47 against 44, previews 83 against 65, Opus 165 against 146. Its longest cold
preview stayed at 4.3 to 4.8 s.

What remains is where the native codecs have SIMD written by hand: motion compensation, deblocking and WebP's transforms.
A fifth of a keyframe's preview is outside its own code, much of it in clearing and faulting in its frames.
