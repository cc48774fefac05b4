# Where a media call's time goes

> Decision, [invocations](areas/invocations.md). And a media call's, outside its function? On waking threads about 200 times. There is no one large cause.

## The problem

A media call cost 23 to 50 ms outside its function, and a small call 4. We expected one large cause, such as the output's
bytes, and counted to find it. These are saturated labs on a busy host, about a minute into the reference mix, by the
kernel's counters for each thread. The second has the reference lab's racks, but `lab/crowded.options` and a third of its rate
for each node.

| For each call | 4 nodes of 2 cores: ms, switches | 8 nodes of 1 core: ms, switches |
|---|---|---|
| The function, with its reads | 63.2 | 73.0 |
| The rest of its thread's time | 1.9, 63 | 3.1, 63 |
| Virtual threads | 13.3, 61 | 28.1, 87 |
| Ratis's threads, with RocksDB | 8.2, 60 | 15.8, 76 |
| The transport's event loop | 2.7, 31 | 8.6, 55 |
| Compiling | 9.0, 7 | 2.7, 12 |
| Collecting garbage | 0.8, 1 | 1.0, 1 |
| HTTP's event loop, timers and the rest | 1.1, 14 | 3.2, 25 |
| **All** | **100.2, 237** | **135.5, 319** |
| Of that, in the kernel | 10.7 | 18.3 |

In the second lab a call made 3.1 log entries for 3.2 commands, took 200 page faults, read 9.1 MB, shipped 269 KB and sent 27
requests between nodes:

| Raft | Questions about queues | Witnesses | Proposals | Look-ups and their barriers | Files | Shipping | Claim, reports, ending |
|---|---|---|---|---|---|---|---|
| 6.8 | 5.3 | 3.5 | 2.8 | 3.8 | 1.5 | 1.3 | 2.6 |

## The wrong guesses

An intent carries a digest and not the bytes. Outputs of up to 64 KiB ride in the log, so only transcodes make files. RocksDB has no
log of its own. Checksums are 0.3% of the CPU, page faults 0.4%, and comparing pages 2%.

There is no large cause. A call wakes a thread 170 to 250 times, and each waking costs 0.15 ms or more, wherever it is. Half of
that is plain Java, whose code and data a function has just pushed out of the caches. So what helps is to make all cold
code cheaper, which [the next entry](62-cold-code-wants-huge-pages-and-little-inlining.md) does, or to wake less often.

## What went

| Step | Instead | For each call, in the second lab |
|---|---|---|
| Asking holders how long their queues are | Every reply mentions it, so one that has answered anything within 50 ms is not asked | 5.3 questions, then 2.5 |
| Entries for the spare follower five times a second, and heartbeats too | Its entries go in place of the heartbeat | 6.2 Raft messages, then 5.5 |
| The other follower applying each entry alone | While the leader is busy, it too hears of commits every 0.4 s | Ratis's threads switch 76 times, then 71, with the row above |
| Opening and mapping a file before each window, to see if it is cached | Once for the rest of a turn | It was 0.7% of the CPU. Not measured since |
| Reporting an attempt alive just after its acceptance | The acceptance says as much | Not measured |

## What was tried and not kept

**Letting a woken thread wait for the function's time slice to end,** with `SCHED_BATCH`. Switches fell from about 235 to 140. Two
nodes that had it spent 13% less outside functions than two beside them, which is 4% of all CPU. But each of a call's
dozens of steps may then wait for a tick, and consensus must never wait behind functions. At 40 calls a second the median wait
was 249 and 173 ms with it, and 178 and 190 without, on a host too noisy to settle the price.

**Keeping the node's own threads on one core.** One run of two was no better, and it would cap a node that does little but consensus.

## Old against new

    ./driftwood bench media --objects 100 --seed 12 --rows outside,goodput --warm-up 45 --measure 8 --probe 4 --probes 3

The reference lab at 250 Mbit/s on a quiet machine, in turn, so each cluster was a minute old. *New* is "invocation: an acceptance
stands for its attempt's first report". *Old* is the same without this entry's changes and the next's. No output was wrong, and
one call was refused, by the old.

| | Outside functions, ms | Saturated | Goodput | Over native |
|---|---|---|---|---|
| Old | 59.7, 53.2, 55.0 | 186, 201, 194 | 168, 181, 173 | 42.5%, 44.9%, 39.6% |
| New | 36.6, 41.2, 38.9 | 235, 219, 231 | 211, 201, 193 | 50.3%, 48.0%, 44.9% |

The steps were not timed apart in that lab. By the small labs, the JVM's options are most of it.

Goodput is not held down by queues: five of those six searches ended at their ceiling, 95% of the saturated figure, and the new
code's p99 was then under 0.6 s. The search now climbs past that figure if every probe holds, so later results are not
strictly comparable with these.

## What is left

10% outside functions would be 7 ms, or about 45 wakings. Three Raft entries on three replicas take more than that by
themselves, and [the way to two](35-acceptance-rides-with-the-first-step.md) gives up a guarantee. The same three commits, one after another, are
part of the 15 ms that a thumbnail waits beyond its own 31 at low load, where 1.15 allows 5.
