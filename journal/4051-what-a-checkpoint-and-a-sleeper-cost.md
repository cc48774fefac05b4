# What a checkpoint and a sleeping workflow cost

> Decision, [invocations](areas/invocations.md).

Three nodes and their client shared three cores, which other builds also used, on a machine at a load average of 90 to 210. The code was that of d08081e9. Every result was checked.

| To reach | Measured | |
|---|---|---|
| A checkpoint with 64 KiB of state, for 1.5 times a trivial call's CPU | 1.5 to 1.7 times a call that writes 8 bytes, and 1.9 to 2.5 times one that does nothing | Missed |
| 100,000 sleepers take no memory | Heaps of 61 to 62 MiB became 76, 78 and 118, and were 74 to 80 once all had ended. No thread was added for them | No growth that goes with their number was found |
| Each wakes within 2 s, over ten minutes | 72 ms at the median, 371 at p99, 1,626 at p99.9. 33 were later than 2 s, the last at 2,340 ms | Missed by 33 |

## A checkpoint

Six clients made 600 calls each, or ran one workflow of 600 steps each. The four kinds took turns, and the first of six rounds is left out as cold. These are ms of CPU on all nodes, for each call or step.

| | Rounds 2 to 6 |
|---|---|
| A call that does nothing | 6.65, 5.90, 6.17, 7.34, 7.07 |
| A routed call that writes 8 bytes | 8.18, 9.02, 8.25, 9.91, 8.82 |
| A checkpoint with no state of its own | 9.99, 10.38, 9.67, 11.33, 10.27 |
| With 64 KiB that cannot be compressed | 12.81, 15.00, 13.62, 15.01, 15.05 |

A checkpoint is one log entry, as the write is, and without state it costs 1.14 to 1.22 times as much. The 64 KiB add 2.8 to 4.8 ms. Copying them to three replicas' logs and tables would take about 0.1 ms,
so that is the store's cost for an inline value, and not the hardware's. A profile of 2,585 samples was flat: 17% applying the command, 7% the tables' parity, 5% reading the state, 5% the dispatcher and 4% the guest's threads.
RocksDB's flushes and compactions took another 0.8 ms a step.

Two things were not built. Saving only the pages that changed would bring this case near the one without state, but needs a chain of deltas and a rule to shorten it. Keeping the last state in the
leader's memory would save the 5% of reading.

## Sleepers

They were started in the foreground, in 370 s, for 9.2 ms each and without a refusal. Waking cost 8.7 ms each, so 167 a second took about half of the three cores. I did not find why the 33 were late.
The cores were shared with builds, and the dispatcher looks only every 0.2 s.

Heaps were measured after a full collection. At 50,000 sleepers they were 64 to 67 MiB. Afterwards the largest classes beside byte arrays were Ratis's index of its log, at 91,000 entries. The one reading of 118 MiB was not explained.
The processes' anonymous memory rose from about 750 MiB to 830, and to 895 by the end, when none slept any more.
