# Where the flood stands

> Decision, [load](areas/load.md).

**The outside check passed one run of three. The others missed 0.9 of capacity with 0.88 and 0.89 at ten times, and one with 0.74 at twice.** a37c69a0 reached 0.00 at ten times.

It ran on a quiet machine of 32 cores, each version in turn: 23 nodes with real compilers on 25 cores, and small calls. [One sender cannot offer that much](3860-the-flood-on-23-nodes.md), so the load was split over six,
with a core each. The p99 of their own lateness was at most 124 ms. No reply or output that was checked was wrong.

| | a37c69a0 | b6f51902 |
|---|---|---|
| Capacity, a second | 3,230, 4,076, 4,076 | 3,492, 5,490, 5,684 |
| On time over capacity, at twice | 0.22, 0.05, 0.03 | 1.28, **0.74,** 1.00 |
| At ten times | 0.00, 0.00, 0.00 | 1.25, **0.89, 0.88** |
| The p99 of refusals at ten times, in the first 10 s | 14 s | **186, 311, 251 ms** |
| In the second 10 s | 6 s | 46, **72, 97 ms,** with senders 4, 50 and 72 ms late |
| Accepted calls that failed at ten times | 5,372, 2, 2,818 | None |
| New terms in the floods | 27 to 53 | None |

The run that passed had a low capacity to reach, since one probe at 3,771 failed. The host held the first run of a37c69a0 back ten times as much as the others.

With its one sender, the unchanged check fits only three nodes on two cores. On a busy machine it **failed:** 0.91 at twice and 0.62 at ten times, of 1,007 a second. Five nodes on five cores there, with two senders, had 0.84 and 0.79.

## Why it misses

- **A flood's onset.** At ten times, 7,000 to 8,500 successes of the first 10 s were late, and next to none of the second. With them on time, the two misses would be 0.97 and 0.95.
  A node that has not refused yet takes 0.7 s of work for each core that it sees. These saw two and had 1.1, so by reckoning the first 260 calls of each take over a second. That is 6,000 calls. Taking fewer would refuse bursts.
- **Compiling again.** C2 took 0.8 to 1.7 cores in each flood's first 10 s, and 0.4 to 0.9 in the second.
- **The 0.74 was not traced.** Its cores were full and its calls on time, but each took 5.6 ms of CPU, where the next run's took 4.2.
- **A refusal takes about 0.05 ms,** of which the kernel's read and write need 0.02. The profile of the rest is flat: naming the hot object 17%, the bound 14%, the reply 21%, decoding 10%. On three nodes, whose calls take 1.6 ms, that leaves 0.89 at ten times.

## The other rows

Each is one run, of three nodes on four to six cores of a busy machine.

| | To reach | Measured |
|---|---|---|
| Thumbnails at 1.3, 2 and 10 times 173 a second | 0.9 | 0.92, **0.88,** 0.90, with the cores full |
| The mix of phones at ten times, in its worst 10 s | 0.9 | 0.985, with a p99 of 12 ms for refusals and none failed |
| Until 99% are on time after ten times | 2 s | 94.5% in the first second, and all from the second |
| Ordinary calls beside surges of 6,000 and 20,000, in the worst 5 s | 99% | 99.8% and 99.3% |
| The surge's own calls at 20,000 over those at 6,000, with nothing shared | 1 | **0.81,** since refusals take the same four cores |
| Calls parked at once | 10,000 | **3,100** on 3 GiB, [which is the limit](3902-parked-calls-outgrew-a-nodes-memory.md) |
| Goodput over saturated throughput, in the mix of phones | 0.97 | **0.88,** from probes of 6 s on nodes that were still compiling |
| Lines that admit, wait, detect and count memory | 5,000 | **7,590** |

**Not measured:** small calls at 1.3 times, the phones at 1.3 and 2 times, the reference mix, a surge that shares work, and slow disks. Nor were visitors beside a job, since `bench jobs` wanted 39 GiB of disk.

**Not built:** deadlines on messages, and one kind of queue. After a flood's first seconds nearly no call is late, so there is no late work to drop. No limiter was deleted:
[those that remain](3622-background-work-and-parked-calls.md#what-was-not-replaced) bound costs that a gateway cannot know, and none was tried without.

**Still uneven.** On 24 machines at 5920e76a, 11 gateways made all refusals just above capacity, and one made half. That was not traced.
