# Shed by the queue that work meets, and spill before dropping

> Decision, [load](areas/load.md). What should a gateway refuse work by? The queue that such work last met, wherever that was.

**Problem.** Work must be refused before it is accepted, yet a gateway does not know which object a function will read, and
its own cores say nothing of the holders' queues.

## What to go by

| Signal | What happened |
|---|---|
| The gateway's own backlog, with a fixed limit of 4 s | The first version. A gateway that ships everything has no backlog, so it refused only after the holders had refused it, and by then every answer was late |
| Run the function up to its first read, and ask the holders before accepting | Not built. A function that computes first would be refused late, and after doing the work |
| **The queue that this flow's last leg was quoted** | Chosen. It costs no message. A flow is a function, or a hot object that the arguments name |

A short limit alone would refuse any burst, though a burst drains by itself. So the limit is 2.5 s until a queue has *stood*
above 600 ms for a second, and 250 to 600 ms from then on, lowest for the heaviest flow. The idea of telling a standing queue
from a burst is CoDel's.

**Wrong guess: that guest code is what saturates a node.** Campaigns showed two other ways.

- Five nodes on two cores, restarted together: the JIT compiler and cold Java took the cores, queues of forecast CPU time
  looked short, and 28% of accepted invocations timed out. Queues are now scaled by the share of a core that turns really get
  (`CoreShare`).
- One-core nodes at 600 clients a second: commits were the bottleneck, and 136 outcomes came late. With `CoreShare` that was 5.
  A node now also holds back while every acceptance is slow (`CommitPace`).

## Memory

A parked continuation can be dropped, since home will compute it again. But each drop costs an attempt, 1.5 s or more of
silence, and the work so far. Spilling costs one write to the page cache, so it comes first, and dropping is left for heaps that
wait for each other: the oldest evicts the youngest, as in wound-wait locking.

Reserving a function's whole limit at its start would rule out deadlock, but most functions use 3 MiB of a limit of 512.

## Identical work

The state at the first write is what is shared, not the result, so that each invocation still makes its own write. That state
holds the leader's seed and clock, unread so far. A follower must get its own in their place, or it would draw the leader's
random numbers after the write, and a replay of it would diverge.

Sharing is at the gateway, from the third sighting, so a viral request is computed about three times for each gateway and not
once for the cluster. Sharing at the holder would compute it fewer times, but would send every continuation there.

## What came later

The limits above were reasoned, not tuned. [Entry 52](52-pace-by-the-wait-for-a-thread.md) measures them, shortens the longest, and
replaces `CommitPace`.
