# JavaScript on QuickJS

> Decision, [continuations](areas/continuations.md). How does JavaScript run, and deploy in seconds? A bundle is attached to a runtime that is compiled once.

## The engine

An engine has to compile to WASI without threads or a JIT, and be small enough for a small node to prepare. QuickJS is 630 KB, and runs
current JavaScript. We tried no other. Debian 12 has no package of it, so its recipe takes Debian 13's source from the machine's own mirror.

There are two runtimes, with and without the picture library. One would be simpler, but the first script on a cluster would then wait 46 s
for codecs that it does not use, and a small node might not prepare it at all. Only the small one is compiled by `up`.

The API is written in JavaScript over thin natives, and is attached with the script. Evaluating it is part of
[the start-up](112-a-start-up-is-captured-once.md), so it costs a call nothing, and changing it compiles nothing.

esbuild bundles the script. That gives packages from npm, TypeScript and syntax errors at build time. Its source map is attached too, and is read only
when an error has to name a file and a line.

## What real libraries showed

Thirteen packages printed what they print on Node at the first try, while moving between the engines at every effect. But the
continuation of the script that imports them all was 11 MB, as if nothing had been captured. lodash reads the clock while it is imported,
and it came before the largest of the others. Giving it a frozen time would have been a wrong answer for some other library. So the runtime
names the library on standard error, and with lodash imported last the continuation was under 3 MB.

The engine also reads the clock to seed `Math.random` as it starts, which would end every start-up there. That call gets zero, and
`Math.random` is our own, seeded from the host at its first use and again in each task of a fork.

A collection of cycles writes to every object. So the runtime collects just before the first look, and not again until the call has
allocated 4 MiB and half as much as the heap holds.

## The figures

`./driftwood bench capture --engine native --rows script,cluster`, on a quiet machine of 8 cores. The first four rows were run twice there.
The last three were run once there, and once on a busy host.

| Figure | Measured | Goal |
|---|---|---|
| The continuation of a script that reads one range | 15.9 KB | Under 128 KiB |
| Its run alone, with two moves, over the same in C | 2.6 both times: 166 over 65 µs, and 209 over 80 | |
| A thumbnail by `Picture.convert`, over the shipped function | 1.01 and 1.02 | 1.1 |
| The same by `Picture.open` and `save` | **1.19 and 1.17** | 1.1 |
| The CPU of all nodes for the whole call, over C | 1.06 and 1.05 | Under 2 |
| From saving a change to its result, by `deploy --invoke` | Medians of 1.6 and 1.2 s, and 2.2 s at worst | 3 s |
| The same by `build`, `deploy` and `invoke` | **Medians of 5.3 and 5.4 s** | 3 s |

The whole call took 7 to 9 ms on nodes that were a minute old and lightly loaded, which flatters that ratio. What carries over is
the difference: a script adds 0.10 to 0.13 ms.

A thumbnail by `Picture.open` and `save` misses its goal. JavaScript is not the cause: the shipped function hands a JPEG's planes
straight to the encoder, and a picture that a script can draw on must be RGB. `Picture.convert` takes that same path.

Three commands in turn cannot meet the 3 s. Replacing any function waits 2.2 s for other nodes' leases on the catalog, and each
command starts a JVM. We did not shorten the lease, which also bounds how long a revoked key works. `deploy --invoke` calls the node that
took the deployment as soon as that node has it, and waits for the others afterwards.

## Under load

Twelve clients called a script that appends a line with a random number, while it was replaced 30 times, three nodes were killed in turn and one
was paused. All 14,603 answers were right, and came from a version that was no older than the last confirmed one. The logs held each line once, and
no two random numbers were the same. That was one run of a minute, on four nodes.
