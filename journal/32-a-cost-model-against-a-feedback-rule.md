# Placement: a cost model against a feedback rule

> Decision, [load](areas/load.md). When should a function move, and where? A cost model beat a feedback rule.

## The problem

At a read, a function can go to a holder, stay and pull, or go to an idle node that pulls. Always shipping leaves compute
nodes idle and piles work on a popular object's holders. Always pulling fills the uplinks. No node is told a link's speed.

## The rules

- **A cost model** prices each place in time, from learned habits, measured links and quotes that it asks for.
- **A feedback rule** ships to the holder that last looked least busy, and keeps a share of the work to pull. The share
  moves by 5% at each decision, towards whichever queue is shorter. It asks nobody.

## Wrong guesses

- **That the first sweeps compared the rules.** In two of them both reached only 0.91 to 0.92 of the best fixed policy, and
  neither was ahead. But the rule under test always ran first, on nodes that were still compiling. In a later run the CPU
  outside guest code fell from 72 ms a call at the first point to 30 ms at the last. The benchmark now warms the rule up, and
  runs it both before its rivals and after them.
- **That any idle core is worth using.** The model first priced a pulled byte at 1.5 ns. Pulling takes about 3 ms a MiB at
  each end, so it filled the compute nodes and gained nothing.
- **That one toll suits every function.** Next it counted a puller's queue twice, whatever the work. But a pull adds half
  to a thumbnail's work and a fortieth to a transcode's. Now that share multiplies the queues at both ends, as in
  back-pressure routing, and the compute nodes fill with what computes most for each byte.
- **That only bulk fills a link.** At 100 Mbit/s the continuations themselves do. The model timed only pulls, so its idea of
  an unused link drifted back to fast, and it kept trying. On a small, noisy lab at 12 Mbit/s it reached 0.93 of `ship`.
  Adding the delay of continuations to every price gave 0.90. Reading that delay as the link's speed, less what a bare
  question takes, gave 1.29, with 235 KiB across racks against 304. `ship` now chooses its holder in the same way.
- **That a 200 MiB heap could be shipped at all.** Under `ship` it took 21.6 s, against 0.36 s for staying. The receiver has no
  room for it, and can only say so after the transfer. No policy tries now.
- **That recovery from a change of speed could be judged by counting.** A later stage draws other calls than the steady run
  did, and one sheet is six thumbnails. It missed by 3%. The benchmark now counts calls by their native CPU time.

## The run that decided

The reference lab on a quiet 32-core machine, one run of 10 s for each cell, in this order, while the nodes were still
speeding up. So each column favours its lower rows, and the first cell is the coldest. All 38,079 outputs were right.

| | Saturated at 250 Mbit/s | At 10 Gbit/s | Compute nodes busy | KiB between nodes, a call | p99 wait at 129/s, ms | At 145/s |
|---|---|---|---|---|---|---|
| Cost model | 156 | 189 | 94% | 581 | 478 | 536 |
| The same, with one toll | 170 | 181 | 94% | 785 | 603 | 512 |
| Feedback | 176 | 177 | 16% | 359 | 854 | 586 |
| `ship` | 167 | 174 | 16% | 329 | 488 | 517 |

The two middle columns are at 10 Gbit/s, and the waits at 250 Mbit/s.

## The choice

The cost model, as `adaptive`. The feedback rule never found the compute nodes, so it was `ship` with stale figures, and had
the longest tail. It was removed by "placement: remove the feedback rule, which leaves compute nodes idle and has the longer
tail".

The cost is questions: up to three to the holders and two to others, for each leg on a busy cluster. A quiet cluster asks
none, and then a holder that has just hung costs a function a second before it tries the next.

## As it stands

    ./driftwood bench placement --rows sweep,goodput,bytes,sheets,heap,change --goodput-rates 250mbit \
        --warm-up 30 --measure 8 --probe 4 --probes 2

One run in the reference lab, at "docs: witnesses that were lost and have returned cannot vouch for a copy". The machine was
virtual and its host was busy. The nodes sped up throughout, so compare within a column and not along a row. All 41,810
outputs were right, and none failed. Only `pull` and `route` refused calls. The feedback rule was not run again.

| Saturated, a second | 100 Mbit/s | 250 Mbit/s | 1 Gbit/s | 10 Gbit/s | Goodput at 250 Mbit/s |
|---|---|---|---|---|---|
| `adaptive`, before the others and after them | 147, 154 | 160, 180 | 174, 187 | 191, 184 | 146 |
| `ship` | 141 | 150 | 152 | 167 | 135 |
| `pull` | 19.8 | 49.4 | 133 | 161 | 0 |
| `route` | 117 | 141 | 163 | 168 | 0 |

At 10 Gbit/s shipping gains next to nothing over pulling. What `adaptive` gains there is the compute nodes, which it keeps
over 90% busy and `ship` 10%. Two probes find no goodput above 90% of saturation, and both `adaptive` and `ship` held that
with every call on time. `route` is late with its contact sheets at any rate that was tried.

![Bytes across racks](../docs/plots/placement-bytes.svg)
![Waits by live state](../docs/plots/placement-heap.svg)

| Figure | Aim | `adaptive` |
|---|---|---|
| Over `pull`, at 250 and 100 Mbit/s | 1.8 and 4 | 3.4 and 7.6 |
| Over the best fixed policy, at the worst rate | 0.95 | 1.07 |
| At 70% of `pull`'s capacity: bytes across racks, and p99 wait, over `pull`'s | 0.1 and 0.33 | 0.056 and 0.073 |
| Contact sheets alone, over `route` | 1.5 | 5.4 |
| Median wait over the better of `ship` and `pull`, at the worst size of heap | 1.15 | 1.07. 200 MiB never moved |
| Back to 90% after the links slow down, and after they speed up | 10 s | 4 s each, the least that it can report |
| Arca's case, over `pull` | 100 | **77.6**, a miss |

The ratios over `pull` and `route` grew mostly because a thumbnail became three times cheaper to compute, and no cheaper to
pull. The steady figures for recovery were taken on colder nodes, which makes them easy. But the third stage also matched
the first of the same run from its first second.

Arca's case ran by itself on another host, with `--rows arca --warm-up 90 --measure 10`: 757 a second against 9.8. It was 49.6
before reads went straight into a function's memory. Of the 24 ms of CPU that a call takes, the function has 4.8, and the rest is
[what any small invocation costs](51-what-a-small-invocation-costs.md), with its three commits. Arca discards its results.
