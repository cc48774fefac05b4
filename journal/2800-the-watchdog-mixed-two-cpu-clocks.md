# The watchdog mixed two CPU clocks

> Bug, [continuations](areas/continuations.md).

**Found by** a rerun of the outside check of [entry 2360](2360-a-wrong-clock-starved-other-gateways.md).

**How it showed.** A gateway's clock was moved 60 s ahead with libfaketime. Of its next 15 calls 11 got 429, each after about 3.5 s, and the others took 5 s.

**A wrong guess** was that one sample had spoilt admission's estimate of the calls' cost. But `driftwood_refusals_total` stayed at 0. We read those estimates all the same: each fades with time or lets calls through, and needed no change.

**Cause.** The log said "this node abandoned it: CANCELLED" of every attempt. A guest read its own CPU time as it began, and the watchdog subtracted that from its reading of the guest's thread. Those are different clocks,
and only one was shifted. So the watchdog stopped every guest that it saw. The guest found that it had time left, and its attempt ended without a word. Homes used to run such calls again, which hid the bug.
Since [entry 2652](2652-a-late-report-got-a-queueing-call-accepted.md), an attempt that was last heard of in a queue is refused.

**Fix.** `CpuStopwatch` follows each of the two clocks by itself, and drops any step that is negative or far more than the time that has passed. The workers' queues had the same mistake, and use it too.
The check then served all 70 calls of that gateway, within 0.9 s.

**Test.** `CpuStopwatchTest`.

**Cost.** The stretch in which a clock jumps is not charged. Each turn reads the monotonic clock six more times.
