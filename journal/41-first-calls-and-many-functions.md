# First calls, and many functions

> Decision, [continuations](areas/continuations.md). How does code reach a node before its first call? Nodes load the newest builds unasked.

## The problem

A function's first call on a node should wait at most three times as long as a warm one. A warm thumbnail waits about
50 ms. Its native code is 2.2 MB, which takes 70 ms to cross an idle uplink of 250 Mbit/s before it can even be loaded.

## The engines, side by side

200 thumbnails of a 6 MiB photo in one JVM on two cores of a busy host, with one function or with 20 copies of it in
turn. Each row is one run. CPU is in ms, and the process's includes its JIT.

| Functions | Engine | Guest, first call | Guest, last 40 calls | Process, for each call | More memory |
|---|---|---|---|---|---|
| 1 | JVM | 226 | 37 | 57 | 37 MiB |
| 1 | Native | 33 | 24 | 28 | none that showed |
| 20 | JVM | 299 | 65 | 256 | 267 MiB |
| 20 | Native | 25 | 34 | 38 | 90 MiB |

The JVM engine compiles every function again on every node and after every start, so its cost grows with functions times
nodes. The native engine's minute of clang is paid once for the cluster. It wins on warm-up, on many functions and at its
peak, and stays the default. The JVM engine serves that first minute, and clusters that have no compiler.

## Getting the code there first

| Option | Verdict |
|---|---|
| Every node loads every function | Not built: unbounded |
| The compiling node tells all the others | Not built: a node that is down or new misses it, and 600 fetch from three holders at once |
| Nodes list the functions now and then | Not built: a listing asks every shard |
| **One object names the newest builds, and each node looks it up about every 5 s** | Kept |

The list holds at most 16 modules and 16 MiB, a third of what a node keeps loaded. New functions are the ones that are cold
everywhere at once. An old and popular one reaches a restarted node with its next call.

`./driftwood bench media --rows first` deploys modules that no node has seen, and compares each node's first call with the
same call repeated.

| Medians of the wait, in ms | First | Warm | Ratio | Worst ratio |
|---|---|---|---|---|
| Reference lab, quiet, compiled 55 s after deploying | 53 | 41 | 1.3 | 1.5 |
| The same, straight after deploying, on the JVM engine | 442 | 100 | 4.4 | 5.4 |
| Three nodes of one core on a busy host, compiled | 69 | 49 | 1.4 | 1.7 |
| The same, straight after deploying | 776 | 187 | 4.2 | 5.2 |

Each lab was run once, with C2 kept for guests as in journal 37. We did not run this row without preloading.

## What it costs, and what is missed

One look-up for each node every 5 s, on one shard. A call in the minute before the native code exists misses the goal:
the JVM engine must define, verify and interpret the classes. A deployment could wait for clang, but a slow first minute
seemed better than a slow deployment. A node keeps 48 MiB of code, about 20 codecs, and fetches the rest again as needed.
