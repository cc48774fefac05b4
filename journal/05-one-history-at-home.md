# One history at home, and no clock in it

> Decision, [invocations](areas/invocations.md). How does a write happen once, when any node may die? One shard keeps one history, with no clock in it. Superseded by [1520](1520-an-invocation-commits-all-or-nothing.md).

**Problem.** A node can die between a write and the resume, and nobody can tell a dead attempt from a paused one. Each
write must still apply once, and a failure must list exactly what was applied.

## What home holds

| Option | Verdict |
|---|---|
| Number the writes and let the object's shard drop repeats, with no intent | Wrong. A retry that reads a newer version writes another key, on another shard. The simulator's `GRANT_EVERY_INTENT` is this design, and its first seed breaks it |
| Fence attempts with a token from home | Not needed. An attempt is known by its history: two that saw the same answers are about to make the same write, so both may go on. It also makes every command safe to repeat, a lost reply included |
| Put the write's bytes in the intent, so that home can finish it | Not built. Outputs reach 64 MiB, and recovery has to replay the function anyway to learn what it does next |
| **The answers since the last write, and a running digest of effects** | Chosen. Reads are in the digest only, because versions never change |

Each step carries the result of the write before it. So only the last intent can be unsettled, and giving up needs one
call to one shard however many writes there were. Asking that shard is not enough: it has to *bar* the write. Without
that (`SETTLE_WITHOUT_BARRING`) the simulator shows a write landing after its failure, at seed 40.

## Time

The starting design put a wall-clock deadline in the accepted record. That has three faults. After a power cut every
unfinished invocation would be overdue at once, and fail although it could finish. A clock that jumps would fail them
too. And a jump of a day would expire records, after which a resend writes twice.

The second idea was a stopwatch on the leader. It restarts at each change of leader, so churn can keep an invocation
alive past the promised 30 s.

So time is *counted in the log*. While something has been unfinished for a second, the leader commits how long it has
watched it, by its monotonic clock. That survives failovers and restarts. Expiry works the same way in periods of ten
minutes, which can be long but never short. The cost is one small entry a second on a shard that has a slow invocation,
and one every ten minutes.

At first only the leader's time counted, and a proposal that failed was lost. The guess was that this undercounts by one
election at most. A campaign with five nodes starved on two cores showed otherwise: leaders came and went, and the
longest outcome took 56 s. Now every replica times it, and may run ahead of the log
by up to 12 s, which is how long a cold cluster that had just lost a rack went without leaders in another campaign.

The limit is 22 s, which leaves room for closing and settling. An invocation that waits for a shard that it
writes gets its time again: giving up would have to wait for the same shard. At first 2 s of silence earned that. A review
saw that an election is enough for it, so an invocation with all its majorities could have ended after 46 s. It now takes 5 s.

## Finding lost attempts

Home cannot ask after an attempt, since it does not know where it has travelled. So nodes report the attempts that they
have, to all three replicas, and only once an attempt is 375 ms old. Most end before that. The silence that starts a
new attempt is 1.5 s times the number so far, which spreads five attempts over the 22 s and starts no storm.

## Two faults that a review found beside the protocol

**A stale listing could be shared.** Identical invocations take over a run only if it listed nothing, which was judged by
counting its recorded answers. But an answer that outgrows the history is not recorded, so a listing of a thousand long
keys went uncounted, and later invocations got its result. A run whose history has a gap is no longer shared.

**Outputs could kill a node.** Twelve functions that each wrote a file of 24 MiB ended a node of 1 GiB with an
`OutOfMemoryError` (`BigOutputTest`). Their bytes were within the budget, 35% of memory, but on the JVM's heap, which
has 25%. And spilling gave back the budget for a pending write whose bytes stayed. Heap bytes now cost three times their
size, and a spilled continuation goes on paying for its write, its arguments and its history. The cost is that fewer
large outputs are under way at once. Keeping them off the heap would avoid that, and was not built.

## The function's name

Looking a name up for each invocation would put one shard on every request's path. A node trusts a look-up for 1 s from
when it began, and a deployment that replaces a version waits 1.1 s. The cost: while that shard has no leader, new
invocations of that function wait, and are refused after 3 s. Serving the last known version then would be more
available, but could run old code after a deployment had returned.

## How it is tested

Protocol code is written as straight-line blocking calls, which a usual event-driven simulator cannot drive. The
simulator runs it on virtual threads and hands one turn around by seed. The test takes about 13 s.
Over 4,000 seeds and 27,730 invocations, 9,018 succeeded at once and 12,569 after recovery; the rest ended
in every kind of failure, 4,326 of them after writing. It found no bug in the protocol as first written, which is why
the five breakages are part of the test: they show that it can.

On real processes the tests stop a thread at a step with a debugger's breakpoint. Fault switches in the product would
have been simpler, but could be reached in a release.
