# Who gets the optimising compiler

> Decision, [clients](areas/clients.md). Is the JVM's optimising compiler worth it on a small node? After two minutes.

## The problem

A node of two cores was still speeding up after five minutes, and cold nodes missed deadlines (journal 29). Its time is
spread over thousands of methods. C2 takes minutes of CPU time to get through them, and until then they run with profiling.

## Cold and crowded

Three new nodes shared three cores of a busy host, at 24 small thumbnails a second. One run each. The figures are CPU
outside guests in ms a call, for each 15 s, and the p99 wait of the first 15 s.

| | CPU to start, s | First | Second | Third | Fourth | p99, s |
|---|---|---|---|---|---|---|
| C1 and C2 | 10.1 | 137 | 91 | 82 | 77 | 4.9 |
| A cheaper C2: less inlining, lower thresholds | 14.0 | 124 | 93 | 67 | | 4.6 |
| C1 alone | 7.3 | 81 | 58 | 56 | 59 | 1.5 |
| C1 alone, and the serial collector | 7.6 | 77 | 52 | | | 1.6 |
| C2 only for guests and cryptography | 8.9 | 110 | 68 | 68 | | 2.4 |
| **The same, and no profiling** | 8.3 | 78 | 61 | | | 2.3 |
| AOT cache with profiles, C1 and C2 (a disturbed run) | 8.0 | 137 | 104 | 88 | 64 | 8.0 |
| AOT cache, C1 alone | 5.3 | 70 | 55 | 58 | 55 | 0.7 |

C1 alone leaves the JVM engine two to three times slower (a preview took 447 ms against 161, and 179 without profiling),
and hashes and ciphers without their intrinsics. So the sixth row became the setting for every node of up to four cores, in
"node: on a small node, keep the optimising compiler for functions and cryptography".

## That was wrong for a node that lives

Three labs ran side by side on a quiet machine, each of four nodes with two cores, under the reference mix. CPU outside
guests in ms a call, and then the saturated throughput at 230 s:

| | 15 s | 30 s | 60 s | 90 s | 135 s | 180 s | 210 s | Saturated |
|---|---|---|---|---|---|---|---|---|
| The sixth row | 46 | 29 | 29 | 28 | 28 | 28 | 30 | 73.1/s |
| **C1 and C2** | 80 | 45 | 40 | 34 | 26 | 26 | 22 | **81.1/s** |
| C2's threads at nice 12 | 75 | 47 | 41 | 36 | 24 | 23 | 25 | 80.1/s |

C2 costs a sixth of the throughput for 15 s and less for the next minute, draws level at two minutes, and was still gaining
when the run ended. Even at 2% of crashes a minute, a node lives for 50. We expected a low priority to give the best of
both, but it made no difference here. On cold, saturated nodes of one core it gave 11.4 and 21.6 calls a second against 10.9
and 17.1, which that host's noise could explain, so it was not built in.

## The choice

Real nodes, and a lab's nodes with two cores of their own, have the JVM's usual compilers. Other nodes of a lab, as in tests
and the demo, are crowded and short-lived, and get `lab/crowded.options`.

G1 stays. The collector was under 2 ms a call with either, and a serial collection of a large heap would outlast an election
timeout.

The AOT cache is not kept. It saves about 2 s of CPU time at a start, and its profiles did not spare C2's work. It must be
made again by a training cluster for every build and every JDK, and the release brings no JDK.

## What it costs

A figure from a lab with `--cores 2` needs two minutes of warm-up, and a restarted node is slower than its peers for that long.
[Entry 62](62-cold-code-wants-huge-pages-and-little-inlining.md) later made C2 cheaper.
