# The earlier runs on separate machines

> Decision, [testing](areas/testing.md).

These are from before commits waited for witnesses. They stood in the manual until [1826](1826-the-real-shape.md) and [1827](1827-the-new-commit-on-600-nodes.md) replaced them.

| Figure | Aim | Measured | |
|---|---|---|---|
| `sample` with an output at 600 nodes, 99% within 1 s | 40,000/s | 40,000/s in runs H and I, with a p99 of 383 and 291 ms. H went on to 65,000/s | Met, on [the faster machines](#cold-nodes) |
| The same under churn: no violation, and 99% succeed | 40,000/s | No violation. 99.97% and 99.96% succeeded | Met |
| Thumbnails' goodput for each core, at 600 nodes over 12 | 85% | 82% in L over M, [which shared machines](#thumbnails) | **Missed** |
| An idle node's CPU, threads and memory, at 600 over 12 | 2 times | 0.6, 1.0 and 1.0 in H, and 0.5, 1.0 and 1.0 in run I. The CPU is 1.4 times the least that 12 nodes ever used | Met |
| A cold start of 600 nodes | 120 s | 12 and 11 s on empty disks, and 16 s after killing them all | Met |

**[Restarting every node into 40,000 calls a second](#cold-nodes) failed a check both times.** In H nine invocations of 2.2 million had no
outcome after 30 s. In L all had one, but 0.3% of those accepted timed out. L also uncovered a fault in the JDK (journal 63),
and 600 nodes have not run since its cure.

## Measured on separate machines

Each run but M was made once, with the release archive and `driftwood node`, without TLS and with `reuse = off`. The machines were
virtual, with AMD EPYC cores and 4 GiB for each. They shared their hosts, and their network was a tunnel that took some of
their cores. 160 machines could not be had, and 108 could, which is why the largest runs have 1⅓ cores a node: three nodes on
four cores, each told that it has two. G, J, K and M were crowded alike.

**The machines' speed varied,** so compare runs with care. One short loop took 64 to 151 ms on the machines of runs H and I, with a median of 79.
In L the median was 161. It took 83 to 197 ms in F, and 85 to 173 in G, J and K, with medians of 133 to 157.

| Run | Nodes | Machines × cores | Commit | `sample`: highest rate with 99% on time | The next step | Thumbnails: the same | For each core | The next step |
|---|---|---|---|---|---|---|---|---|
| [A](capacity/a-12) | 12 | 6 × 4 | 39af4cd | 800/s | 1,600/s: 92% | 50/s | | 150/s: 89% |
| [B](capacity/b-48) | 48 | 12 × 8 | 39af4cd | 4,800/s | not tried | 480/s | 5.0 | 560/s: 89% |
| [C](capacity/c-152) | 152 | 38 × 8 | 18f8aa6 | 10,000/s | the clients gave out | 4,000/s | 13.0 | not tried |
| [D](capacity/d-600) | 600 | 100 × 8 | 3bd6c35 | 20,000/s | 25,000/s: 98.5% | 8,500/s | 10.4 | 10,000/s: 90% |
| [E](capacity/e-12) | 12 | 6 × 4 | just before 17bd560 | 1,600/s | 2,400/s: 73% | 340/s | 14.0 | 380/s: 94% |
| [F](capacity/f-600) | 600 | 100 × 8 | 51f5746 | 15,000/s | 20,000/s: 97% | 2,000/s | 2.5 | 5,000/s: 90% |
| [G](capacity/g-12) | 12 | 4 × 4 | b035667 | none | 600/s: 50% | 140/s | 8.8 | not tried once warm |
| [**H**](capacity/h-600) | 600 | 100 × 8 | 76e503c | **65,000/s** | 80,000/s: 98.7% | **14,000/s** | 17.5 | 16,000/s: 80% |
| [**I**](capacity/i-600) | 600 | H's | fd976e3 | **40,000/s** | not tried | 6,000/s | 7.5 | 12,000/s: 79%. Later, 16,000/s: 87% |
| [J](capacity/j-12) | 12 | 4 × 4 | as H | none | 500/s: 86% | 200/s | 12.5 | not tried once warm |
| [K](capacity/k-12) | 12 | 4 × 4 | as I | 1,100/s | 1,400/s: 98.6% | 200/s | 12.5 | 220/s: 89% |
| [**L**](capacity/l-600) | 600 | 100 × 8 | 8b3c66e | only tried cold | | 9,000/s | 11.3 | 10,000/s: 93% |
| [M](capacity/m-12) | 12, twice | 2 × 8 of L's | as L | 800/s | not tried | 220/s in both | 13.8 | 240/s: 94% and 92% |

Each link has the raw results: every step's counts and histograms, and what the nodes used in every ten seconds. (One machine is
missing from the usage of run I.) A, B and G to M had the JVM's usual compilers, and the others' figures are without C2 for the node's own code. G, J and K
ran `sample` only in their first two minutes. [Journal 42](42-six-hundred-nodes.md) says what each run changed.

**The load** is open-loop, with Zipf 0.9 keys. `sample` reads 4 KiB of one of 100 objects a node, each of 256 KiB, holds
16 KiB of state and writes an object. `thumbnail` reads one of 10 objects a node, which are copies of 24 photos with a median near 5 MB. All of it fits in
the page cache. Every reply was checked, and a random share of the outputs was read back: 1% to 5% in runs H and I. No answer was
wrong. Steps last 5 to 30 s, so except under churn each rate was held only briefly.

In H, `sample` took 15 core-ms at 40,000/s and 10 at 65,000/s, since a log's entry then carried 1.7 commands and not 1.1.

### Under churn

A node is killed every 5 s, and started again 30 s later. It took another 3 to 18 s to be ready.

| Run | Rate | Crashes | Succeeded | On time | Longest wait | History, of 2% of invocations |
|---|---|---|---|---|---|---|
| H | 40,000/s for 125 s | 24, of which 23 were recorded | 99.97% | 99.77% | 50 s | 207,934 calls, no violation |
| I | 40,000/s for 70 s | 12 | 99.96% | 99.78% | 32 s | 148,230 calls, no violation |

In H the failures and the long waits came from three shards, each of which lost two replicas at once. One of them went on failing
writes for up to 15 s after its second replica was ready. With several racks impaired the checker cannot tell that every shard has a
majority. So here it shows that every recorded invocation ended, but for most of them not that it did so within 30 s.

### Cold nodes

This is the load that broke the first promise in F: new nodes, with default options, that have only stored the objects.
*Pending* counts the invocations that were answered so after a wait of 30 s, with no node down.

| On time, and succeeded | 6,000/s for 10 s | 20,000/s for 15 s | 25,000/s for 15 s | 30,000/s for 20 s | 35,000/s for 20 s | Longest wait | Pending |
|---|---|---|---|---|---|---|---|
| F | 0%, 95% | 0%, 29% | 0%, 37% | 0%, 51% | 0%, 53% | 70 s | at least 724 |
| H | 73%, 100% | 4%, 78% | 15%, 97% | 83%, 99.99% | 95%, 100% | 25 s | 0 |
| I | 93%, 100% | 88%, 100% | 99.9%, 100% | 100%, 100% | 100%, 100% | 4.9 s | 0 |

Runs H and I recorded 2% of their invocations, and those histories kept every promise. Their last column is from the nodes' own counters,
which cover all invocations. Most of what did not succeed in H was never sent, because its client had 10,000 requests open.

**A harder start** kills every node, restarts it, and offers 40,000/s from the first call. L had less in its tables than H, and machines half as fast.

| | Succeeded, in each 20 s | On time in the last | Pending | Longest wait for a success | History, of 2% of invocations |
|---|---|---|---|---|---|
| H | 23%, 60%, 88%, 98% | 21% | **9** | 41 s | **ANSWER broke:** one had no outcome after 39 s |
| L | 18%, 38%, 58%, 72% | 0.6% | 0 | 33 s | ANSWER held, at 26 s. **PROGRESS broke:** 99.71% of those accepted succeeded |

The late one in H had a home shard that could not keep a leader, nor commit that it had given up. In L 4,997 timed out, all sent in the first 20 s.
After 80 s L was completing 28,500 a second and still gaining, so whether its machines can hold 40,000 is not known. After restarting a
whole cluster, raise its load over a minute or two.

### Thumbnails

L and M are the fairest pair. M's two clusters ran straight after L on four of its machines, with the same warm-up for each node. Those four were
somewhat faster than L's median. L held 82% of M's rate for each core, in steps that were a tenth apart, and saturated it completed about 87%.

The other pairs say more about their machines. H did 140% as well as J, on machines twice as fast by the loop. Run I did 60% as well as K: it was
still compiling at 12,000/s, and half a minute later completed 14,200 a second, as many as H. In H functions had 64% of an ordinary node's CPU time.

### Idle

| The median node, 20 to 40 s after founding | Cores | Threads | Resident MiB | Descriptors | The busiest node's cores |
|---|---|---|---|---|---|
| E, 12 nodes | 0.025 | 124 | 222 | 247 | 0.03 |
| J, 12 nodes | 0.054 | 122 | 285 | 244 | 0.07 |
| H, 600 nodes | 0.033 | 121 | 273 | 300 | 0.12 |
| K, 12 nodes | 0.068 | 122 | 268 | 246 | 0.08 |
| I, 600 nodes | 0.035 | 121 | 258 | 301 | 0.07 |

Under load every node talks to every other. In H the median node then had up to 4,600 descriptors, and none used more than 816 MiB.

## Measured on one host

`./driftwood bench scale --steps 60x30,200x180 --objects 1000 --record 0.2` ran [60 nodes](capacity/one-host-60.json) on 32 busy
cores, at 6373cc6. They served after 19 s. In the second step four crashed and returned, all invocations succeeded, 99.3% were
on time, and the history kept every promise.
