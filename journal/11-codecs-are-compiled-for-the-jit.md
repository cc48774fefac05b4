# Codecs are compiled for the JIT's warm-up, not its peak

> Decision, [continuations](areas/continuations.md). Why were first calls so slow there? Huge methods, and not Asyncify as we had guessed.

**Problem.** Warm, the media functions ran at 1.7 to 2.9 times their native CPU time. But a node's first MP3 excerpt of
10 s took 3 to 5 s, the next four took over a second each, and Opus stayed near four times its best for more than eight runs.
Every node pays that after every restart, and a cold 30 s excerpt would come close to the 10 s limit.

All times are the guest's CPU in ms, on C2, with three cores of a busy shared machine. Each range covers two to four
fresh JVMs. *Best* is of 20 to 60 runs.

## Wrong guess: Asyncify

It assumes that any call through a pointer may pause, and codecs are made of such calls. So we built a call graph in
which such a call can pause only if a function of its exact type can, and exempted the rest. That is sound. It left 578
of FFmpeg's 2,336 functions instrumented, and changed nothing that we could measure:

| Best | Without | With |
|---|---|---|
| 1080p keyframe | 97 to 100 | 100 to 109 |
| MP3 | 228 to 230 | 235 |
| Prepared `preview`, bytes | 3,426,980 | 3,419,111 |

Types collide too often: `__stdio_close` has the type of half the callbacks in any C program, so the large functions stayed
instrumented. It was removed in "continuation: remove the call graph, which made no function measurably faster".

## What mattered: the size of a method

clang inlines every static function that has one caller, and unrolls loops. The engine then adds a bounds check to each
access. Methods like that run for seconds in the slower tiers while the JIT works on them. `-Os` does not help, because it
still inlines single calls. `-fno-inline-functions -fno-unroll-loops` does.

| | | `-O2` | `-Os` | `-O2`, no inlining or unrolling |
|---|---|---|---|---|
| MP3 (native 97) | first run | 3,400 to 5,100 | 3,975 | **940 to 1,060** |
| | fifth run | 890 to 1,790 | 439 | **254 to 268** |
| | best | 239 to 252 | 241 | 239 to 250 |
| Opus (native 100) | fifth run | 530 to 975 | 871 | **238 to 266** |
| | best | **167 to 183** | 210 | 214 to 216 |
| Keyframe (native 35) | best | 95 to 108 | 100 | 97 to 99 |
| 6 MiB JPEG (native 57) | best | 105 to 121 | 115 to 117 | 97 to 133 |

The `-Os` column is from one JVM, and two for the JPEG. The whole process used 13 to 15 s of CPU for twenty MP3 runs, compiling included,
against 30 to 41 s before.

**Choice.** No inlining or unrolling, for all codecs. It costs Opus a quarter of its peak speed, and did nothing for H.264,
whose first run still takes 1.6 to 3.9 s. An engine that compiles ahead of time does its own inlining, and may want this
measured again. [Journal 39](39-a-thumbnail-skips-what-it-does-not-need.md) does, and allows some.

H.264's warm-up also sets how far `preview` will decode from a keyframe. As the first call on two busy cores, 45 frames of
1080p at 16 Mbit/s took 8.3 to 8.9 s, against 1.9 s warm. So its budget is 29 such frames: 6.8 to 8.1 s cold, and 1.3 s
warm. That is still too near the limit, and only a faster start will mend it.
