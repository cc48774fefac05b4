# What is left outside a function

> Decision, [invocations](areas/invocations.md). What is left of that after one entry? No step of more than a point or two. Most of the aims are missed.

## The problem

After [one entry](80-one-entry-for-the-common-call.md), a quarter of all CPU was still outside functions. Our suspects were the look-up that a gateway makes just
before the function goes to the same holders, comparing pages, RocksDB, and questions about queues.

## The profile

This is `perf` for 12 s on six saturated nodes of one core, with C2, three minutes into the reference mix. It is one profile. The rows overlap.

| | Share of all CPU |
|---|---|
| The guests' threads | 73.6% |
| Compiling the node's own code. It was 2.5% on three nodes of 2 cores | 6.8% |
| Writing to peers' sockets, most of it the lab's own bridges | 2.4% |
| Reading from them | 2.3% |
| Ratis's threads, with applying | 3.7% |
| Comparing pages | 1.1% |
| Look-ups, at both ends, without their messages | about 0.9% |
| Reading RocksDB | 0.7% |
| Asking about queues, at the asker | 0.2% |

**None of the suspects is worth much more than one point, and the aim is five to ten points away.**

## What was done

- **Pages are compared by `memcmp`.** In a loop of its own a page takes 51 ns against 115 to 155 while it is cached, and 205 against 255 when it is not. That should save
  about half a point, which is less than a lab can show.
- **A small response is written by the connection's own thread,** so the event loop is not woken. That applies only without TLS. Switched on a running lab, a malformed
  invocation cost 0.33, 0.46 and 0.81 ms on three machines, against 0.35, 0.66 and 0.88 (medians of four). The aim was to halve a refusal, and **it is missed.**
  For calls that succeed, no difference could be seen.
- [Batching](124-batching-follows-the-scheduling-delay.md) stays, under a simpler rule.

**Shipping at `open` was not built.** It would save one of a look-up's two round trips, which we estimate at under a point. And placement would have to choose
before it knows the object's size or version, or whether this node has a copy.

## The figures

[The document](2153-the-runs-that-the-manual-gave.md#last-measured) has the runs. We cannot show that these changes moved any of them: the one run of the commit before was disturbed by its host.

| | Aim | Measured |
|---|---|---|
| Goodput over the native limit, in three runs | 72% in the worst | 79.9%, **55.9%**, **69.7%**, and **67.4%** with plain keys |
| The same for five minutes, from disk | | **48.1%**, or 244 a second |
| CPU outside functions | 20% | **28% to 30%**, and **31%** with plain keys |
| The same on nodes of 8 cores, on separate machines | 14% | **23.5%**, and **26.8%** with plain keys |
| Median wait over guest CPU, at low load | 1.2 | **1.30 to 1.33**, and **1.45** with plain keys |
| A sheet of six over one thumbnail | 2 | **2.3 to 2.8**. On nodes of 8 cores, 1.5 and 1.6 |
| Arca's case, over `pull` | 120 | 197 |

The share outside functions is no lower than the 25% to 29% of entry 80. Disk scheduling, shared prefixes, triggers and a new admission have come since, and
were not timed apart.

In Arca's case `adaptive` did 1,930 calls a second, where [it had done 757](32-a-cost-model-against-a-feedback-rule.md). The command, `bench placement --short --rows arca
--warm-up 75 --measure 10`, printed 551 times `pull`. **That figure is wrong:** a pull then waits for 10 s, so a run of 10 s counted only 3.5 a second. We divide by the 9.8
that the link can carry, which is also what `pull` did in entry 32.
