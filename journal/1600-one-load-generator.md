# One load generator

> Decision, [testing](areas/testing.md).

## The problem

The lab had seven loops that waited until a request was due and then sent it: in `load`, `scale`, `chaos/workload`, the soak test,
`ShareBenchmark`, `TriggerScenario` and `DownloadFlood`. `PageVisitors` was a second closed loop. They waited in three ways, and
differed in what they did when interrupted or when a request threw.

## What was considered

**One class that also sends and scores.** The first guess was that `scale/Load` and the benchmarks' generator were the same thing at two
sizes. They are not. The benchmarks keep every reply, send once, and check outputs between runs. `scale` keeps only histograms, so that
many clients' results add up, and resends after a doubt. A campaign's client is a little program of many requests. One class would have
needed a switch for each of these, and would have changed how the published figures are measured. It was not built.

**One generator, which knows only when to send.** This was chosen. `Arrivals` says when requests are due, and `LoadGenerator` waits,
begins each on a thread, bounds how many are open, and reports the first failure. What is sent and how it is judged are workloads:
`InvocationWorkload`, `scale/Load`, `chaos/workload` and the soak test's `Clients`.

## What stays the same

Times are drawn lazily, so one seed still draws a gap, a request, a gap, and so on. A seed of `chaos` gives the same clients at the same
times, and a seed of a benchmark the same calls. `LoadGeneratorTest` holds that order. A benchmark's times are now summed in seconds
and rounded once, where each gap was rounded, which moves a call by less than a nanosecond for each call before it.

`bench share` now begins no call after its time is up, as the soak test never did. It used to work off its backlog.

## What is still there twice

`scale/Balancer` takes the better of two random nodes and watches health, which suits 600 nodes. `InvocationWorkload` takes the least busy of
a dozen. Merging them would change how `bench peers` or `load` is measured.
