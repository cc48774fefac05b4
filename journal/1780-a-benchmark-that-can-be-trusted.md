# A benchmark that can be trusted

> Decision, [testing](areas/testing.md).

## The problem

One commit gave 268 and 293 calls a second on a quiet host, and 74 to 163 on a busy one, and the report could not tell the two apart.
`bench media` searched while the JIT was busy, timed each native job once, and only ever lowered the rate in `sustained`. Its headline came
from the page cache, which spared 9bf91d57 about 7 ms a call. And "CPU outside guest code" trusted `cpu_micros`, which is all that a guest's
thread does between two effects.

## What it does now

| Fault | Rule |
|---|---|
| Searching while cold | A warm-up ends only once the JIT threads take under 2% of the nodes' CPU. Each run prints that share |
| A busy host | Each run prints the cores that were stolen, from `/proc/stat` |
| One timing of the yardstick | The median of up to five rounds |
| `sustained` never climbed | It uses the one `RateSearch`, with longer runs. Its own search is deleted |
| A warm cache | Every row runs from disk. `--page-cache` is the exception |
| No counts | Requests by kind, switches and CPU by kind of thread, page faults and MiB from disk |

## What `cpu_micros` hides

| Option | Why, or why not |
|---|---|
| Time the host calls in the node | The old version cannot report it, and two clock readings for each host call would add to the cost |
| Take the guest threads' system time from `/proc` | It misses host calls in Java, and counts the kernel's part of a capture twice |
| **Sample with `perf`, and count the samples in `guest.so`** | It works on both versions. It needs root, so it is a row of its own |

The samples only divide the guest threads' time, which the scheduler counts exactly. A guest's `memory.copy` and `memory.fill` run in the C library,
and are charged to the platform. That errs against us. On six crowded nodes of 9bf91d57, `cpu_micros` hid 6.0 of its 49.6 ms.

## Another version's nodes

I first meant to start the old classes from our own lab, as the tests of upgrades do. That would have needed the old JVM options, functions and
precompilation spelt out here. `--checkout` runs the other launcher's `up` on a folder that we laid out, so each version is measured as its users would run it.
