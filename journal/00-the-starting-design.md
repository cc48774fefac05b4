# The starting design: WebAssembly, Ratis and a store of our own

> Decision, [continuations](areas/continuations.md). Which engine, which consensus library, whose store? WebAssembly on two engines, Apache Ratis, and our own.

## The problem

A client asks for a thumbnail, a preview or a transcode of an object of 2 to 60 MiB, and waits. The target is 40,000 such
requests a second, on 90 million objects and 600 storage nodes. Pulling every object to a function would take 2 to 6 Tbit/s.
Routing the request to its data fails as soon as one read decides the next. So the running function has to move, and its writes
must still happen once.

These choices were made before any of Driftwood existed, from short experiments on one shared 32-core machine. Most figures are
single runs, and the programs are not in the history.

## What runs a function

A function is WebAssembly, with its stack unwound by Binaryen's Asyncify, because that makes a continuation plain bytes which
another process, or another engine, can resume. A 12 MP JPEG to a thumbnail of 320 pixels, with the same output each time:

| Engine | ms | Notes |
|---|---|---|
| Native code with SIMD, and no sandbox | 44 to 52 | The yardstick |
| **wasm2c and clang,** with explicit bounds checks | 68 | Guard pages gave 66, but need signal handlers beside the JVM's |
| Endive, which compiles to JVM bytecode, under Graal | 86 | The first two calls took 1.8 and 1.3 s |
| **Endive** under C2 | 163 | Needs nothing but the JVM |

Each resumed the other's continuations. With 16 KiB of live state one was 41 kB, and took 8 to 11 µs to capture and 15 to 29 µs to
restore. So both were kept behind one interface: Endive first, since the system is complete with it alone, and the other
[when it was needed](28-the-native-engine-is-the-default.md). The Java binding of Wasmtime that we could get held an engine from
2023, which is too old for a sandbox.

Three things that looked free were not. A new mapping for each instance scaled backwards, from 45,000 a second on one thread to
9,000 on eight, where reused ones reached 1.3 million. Telling Asyncify to ignore indirect calls is faster, and a read behind a
function pointer then fails on resuming. And a continuation without the stack pointer's global gives wrong output in silence.

## What orders the writes

Three JVMs with 32 groups, syncing. CPU is the sum over the three.

| | **Ratis 3.3.0** | MicroRaft 0.9 | JRaft 1.4.1 |
|---|---|---|---|
| Idle, % of a core on each node | 3.5 | 0.6 | 4.0 |
| Small commits a second | 12,000 | 137,000 | 51,000 |
| CPU for a commit, saturated and at 70 a second a node | 0.9 and 3.1 ms | 0.03 and 1.5 ms | 0.2 and 2.0 ms |
| From `kill -9` until every group commits | 4.0 s | 2.2 s | 4.1 s |
| Against it | The slowest | 22 violations of safety in 10,000 simulated runs with changes of members. It brings no log | Votes are not synced by default, and it hung once |

We took the slowest, because it is well kept and runs Apache Ozone. That was trust and not evidence: only MicroRaft was simulated,
and [Ratis turned out to have faults too](22-ratis-behind-our-own-gate.md). The cost is CPU, so
[many commands share an entry](43-what-a-commit-costs.md). A disk that was rolled back under its old identity broke Raft in 55% of
simulated runs, which is why [disks have witnesses](23-witnesses-and-vigils.md).

## Where the objects live

In Driftwood's own store. This was settled by argument. A function gains by moving only if it then runs in the process that has the
bytes, and a write happens once only if the store remembers its number in the step that applies it. The cost is that repair,
balancing and S3 all had to be written.
