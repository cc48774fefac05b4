# Cold code wants huge pages and little inlining

> Decision, [clients](areas/clients.md). Which of the JVM's options make the node's own code cheaper? Huge pages, less inlining, and optimising sooner.

## The problem

A node's own code runs [in short bursts between functions](61-where-a-media-calls-time-goes.md), with nothing in the caches or the TLB. And in a node's first
minute, compiling cost 15 to 35 ms a call. [Entry 37](37-who-gets-the-optimising-compiler.md) chose between having C2 and not having it.

All figures are from four nodes of two cores, saturated with the reference mix on a busy host, and are single runs.

## Huge pages

Linux usually gives them only to a process that asks, and the JVM does not. In a virtual machine a miss in the TLB walks two
tables. These labs ran one after another, so each cell is the CPU outside functions, less compiling, over the functions' own.

| For each 12 s | Second | Third | Fourth |
|---|---|---|---|
| C1 and C2 | 0.54 | 0.48 | 0.51 |
| **With huge pages** | 0.47 | 0.44 | 0.41 |
| C1 alone | 0.51 | 0.56 | 0.55 |
| C1 alone, with huge pages | 0.43 | 0.40 | 0.36 |

Collapsing the metaspace and `malloc`'s arenas into huge pages too, from outside, gained nothing that we could see. Nor did
compact object headers.

## The compilers

The host's speed changed by half from minute to minute, so here the nodes of *one* lab had different options. Compare rows only
within a round. Nodes also differ by about a tenth in their share of the work. Each cell is ms a call, running + compiling.

| Round | Options, all with huge pages | 0-15 s | 15-30 s | 45-60 s | 90-105 s |
|---|---|---|---|---|---|
| 1 | As they were | 54 + 38 | 51 + 25 | 34 + 19 | |
| 1 | Less inlining | 55 + 29 | 48 + 12 | 31 + 6 | |
| 2 | Less inlining | 39 + 22 | 30 + 8 | 29 + 5 | 22 + 4 |
| 2 | Less still | 41 + 19 | 32 + 6 | 34 + 6 | 26 + 3 |
| 2 | Less inlining, and an AOT cache with profiles from such a run | 32 + 24 | 28 + 9 | 30 + 4 | 27 + 4 |
| 3 | Less inlining | 51 + 27 | 27 + 8 | 29 + 6 | 21 + 3 |
| 3 | **And C2 after 1,000 calls, not 5,000** | 44 + 37 | 24 + 14 | 24 + 9 | 17 + 2 |
| 4 | **After 1,000** | 44 + 39 | 30 + 17 | 24 + 8 | 17 + 3 |
| 4 | After 250 | 40 + 46 | 24 + 20 | 25 + 8 | 16 + 2 |

C1 alone looked best until we ran it for longer: after five minutes it stood at 27 to 30 ms, beside 22 to 24 with C2. Entry 37 had
tried less inlining together with lower thresholds, on starved cores, and the second hid the gain of the first.

## The choice

Huge pages, less inlining, and C2 after 1,000 calls, all in `jvm.options`. The AOT cache again helped only the first seconds.

G1 also began 30 rounds of marking in 150 s, because it let a small heap stay fuller than the mark at which it begins one. It now
keeps 60% free if it can. Collecting went from about 1.2 ms a call to 0.8, in separate runs.

## The cost

The first half minute is no cheaper for the lower thresholds. A node's resident memory grows in steps of 2 MiB, and its heap is larger
when there is room. A kernel with huge pages turned off gets none of that gain. The JVM engine is no slower: `bench capture` gave
1.96, 1.73 and 1.78 times native, and in turn with the last two, 1.80 and 1.82 with the old options.
