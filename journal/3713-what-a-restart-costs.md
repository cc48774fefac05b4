# What a restart costs, and why it still does

> Decision, [load](areas/load.md).

## The problem

The aims were 20 core-seconds for one restart, and 99% on time 30 s after a restart of every node. **Both are missed, and no option below was kept.**

All figures are from five nodes with real compilers on five shared cores, under small calls. The machine was busy, and its speed changed by half between runs. So the nodes of *one* cluster
had different options, and only cells of one table compare. Each is a single run.

## Where the time goes

| One node, from its start until it is warm | Core-seconds |
|---|---|
| C2: 6,700 compilations of 5,900 methods, in every module. The dearest method takes under 1% | 32 to 46 |
| C1: 27,500 compilations | 7 to 10 |
| Starting, without the compilers: 12,500 classes in all, of which 4,000 are lambdas, and logs of up to 200 MB, which are read twice | 7 to 17 |
| Applying what it missed, on top of a peer's usual work | Under 14 |

Only 427 compilations were thrown away at an uncommon trap. So the cost is the breadth of the code that a call passes through, at about 5 ms a method.

When all nodes restart into 75% to 85% of their capacity, C2 gets a quarter of a core on each, and most code profiles itself meanwhile. They were healthy after 12 to 29 s. The best run was on time from 57 s after
the start, with less inlining on four nodes. With today's options one reached 98% after 75 s, and three on a busier machine had 45% to 50% after 65 to 90 s. From 15 s after health, what was not on time was nearly all refused at once.
In the first 15 s of load, several hundred calls were accepted and took up to 12 s, while the classes of a call's path were loaded.

**The floor.** With 1.35 cores a node has 40 core-seconds in 30 s. Starting and C1 take half of that, and the calls themselves more than the rest. Code from C1 alone carries two thirds of the capacity, so it cannot serve 80% either.

## Compilers

The last column is a node's CPU without the compilers, over the control's, at the end of the run.

| Option | C1 + C2, core-seconds, and the control's | Running |
|---|---|---|
| C1 alone | 6 + 0, against 9 + 35 | 1.5 |
| No uncommon traps | 8 + 38, the same | 1.07, with one more lead |
| Inlining 3 levels, 50 bytes, and no escape analysis | 9 + 23, the same | 1.04 |
| Inlining 3 levels and 50 bytes | 7 + 22, against 7 + 32 | 1.09 |
| That, and an AOT cache with profiles | 8 + 21, the same | 1.12, with one more lead. About 3 s less in its first 45 s |
| That, and the JVM's default thresholds | 6 + 19, the same | 1.15 |
| Inlining 2 levels and 35 bytes, and less in C1 | 6 + 18, the same | 1.17 |
| Profiling only while C2's queue is empty | 9 + 20 after 95 s, against 9 + 20 | 1.2 |
| C2 after 200 calls | 8 + 17, the same | 1.4 |

Less inlining saves 10 core-seconds once, and costs that much again in every three busy minutes. A node lives for 50 minutes. Six compiler threads on every node changed nothing that we could see.
Warming with local work was not built: it compiles the same methods, and [real calls do that without harm now](3710-a-node-that-returns-only-follows.md).

## Replaying less

Commit f4c0d92a flushed a state after 512 commands. That left about 55 entries a shard to apply again, and saved about 2.5 core-seconds of a start: 18.2 to 20.1 against 21.7 and 22.4.
But RocksDB and the flushing thread took 2.1 to 2.4 core-seconds in two minutes against 1.0 and 1.8, so it loses within ten minutes. It was taken out again. The mix of phones writes too seldom to gain anything.

## Wrong guesses

- That admission's horizon kept a cold cluster slow, since calls took just as long as it allows. With 0.6 s in place of 0.35, 61% were on time after a minute against 45%, but the slowest 1% were late throughout.
- That leases needed a thread of their own. With bounded admission, none of 134,000 calls at eight times the capacity was refused for want of a lease.

## What could do it

Only compiled code that outlives the process, which JDK 25 cannot keep, or far fewer methods on a call's path.
