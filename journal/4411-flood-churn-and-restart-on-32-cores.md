# Flood, churn and restart on 32 cores

> Decision, [load](areas/load.md).

**None of the three outside checks passed three times running.** Flood passed one run of three, against a capacity that was found far too low. Churn and restart passed none.
No promise was broken in any of the nine: no reply or output that was checked was wrong, lost or doubled, and no node died.

The commit was 77f7fa83, which is before that day's revert of trial writes, early runs and large backlogs for slow disks. The machine had 32 virtual AMD EPYC cores and ran nothing else, **but its host disturbed every round.**
No older commit ran beside this one, so these runs cannot tell a slower machine from slower code.

## The method, and where it differs

Nine fresh clusters need about an hour, and there were 37 minutes. So each round made one cluster of 23 nodes, and called the scenarios and the audit of `stress_check.py` on it, with their limits, lengths and loads unchanged:

1. `flood`, with the nodes on 25 cores and the load split over six senders, as in [3903](3903-where-the-flood-stands.md).
2. The nodes moved to 31 cores, with the check's one sender on the last. It warmed up and found the capacity again.
3. `churn`, and then `restart`.

So churn met a cluster that had just been flooded, as it does in the check's `all`. The unchanged flood, whose one sender can drive only three nodes, was not run.

## Every run

| | Round 1 | 2 | 3 |
|---|---|---|---|
| The cores' wait for the host, over their CPU time | **33%** | 6% | 7% |
| Capacity a second, with six senders | 4,804 | 2,796 | 2,061 |
| **Flood,** which needs 0.9 of capacity at both rates | **Fail** | **Fail** | Pass |
| At twice | 0.60 | 1.37 | 2.01 |
| At ten times | 0.37 | 0.39 | 2.96 |
| Capacity a second, with one sender | 1,997 | 2,140 | 3,940 |
| **Churn,** which needs 99% on time at 80% of that | **Fail,** 79.36% | **Fail,** 97.91% | **Fail,** 89.70% |
| **Restart,** which needs 99% from 30 s after the start | **Fail,** 2.17% | **Fail,** 82.83% | **Fail,** 11.82% |
| Seconds until all were healthy | 28.0 | 17.0 | 19.3 |
| Core-seconds of a node until then, and of them to compile | 28.4, 10.6 | 20.1, 8.0 | 22.6, 9.4 |
| Replies checked in the three | 1,536,787 | 1,075,343 | 1,209,682 |
| Outputs read back | 6,143 | 6,529 | 5,621 |

### Flood, in its first and second 10 s

| | Round 1 | 2 | 3 |
|---|---|---|---|
| On time a second, at twice | 2,786, 2,983 | 2,994, 4,691 | 4,087, 4,180 |
| At ten times | 2,409, 1,121 | 914, 1,257 | 5,617, 6,587 |
| Sent a second there | 48,000 | 28,000 | 20,600 |
| The p99 of its refusals, ms | 586, 112 | 1,239, 60 | 232, 44 |
| The p99 of the senders' own lateness, ms | 248, 83 | 88, 10 | 1, 1 |

### The percentage on time, in each 10 s

In churn, a node is killed at 10 s and 70 s, and started at 40 s and 100 s. A restart's windows count from health.

| | Windows | The sender's own lateness, p99 in ms |
|---|---|---|
| Churn 1 | 100, 99.7, 100, 100, 88.6, 96.2, 99.9, 99.7, 100, 100, 100, 35.6, 12.2, 24.8, 32.1 | 96 to 565 |
| Churn 2 | 100, 82.8, 100, 90.8, 94.9, and then 100 ten times | 24 to 550 |
| Churn 3 | 99.5, 94.8, 97.3, 92.2, 95.1, 99.4, 93.5, 90.2, 61.6, 90.7, 74.3, 92.5, 96.4, 71.1, 97.3 | 495 to 1,328 |
| Restart 1 | 0, 0.2, 0.7, 1.4, 4.1, 6.2 | 127 to 455 |
| Restart 2 | 16.9, 73.7, 90.5, 99.4, 30.0, 93.4, 99.9 | 21 to 76 |
| Restart 3 | 0, 3.9, 8.7, 12.1, 6.4, 13.9, 25.1 | 122 to 978 |

## What they show, and what they do not

- **Capacity was not steady.** The six searches gave 1,997 to 4,804. The third flood's pass means little: it then served over three times its "capacity". Against 6,587, its first 10 s at ten times would be 0.85.
- **At ten times, the first two rounds served only about 1,100 to 1,300 a second by the end,** where [3903](3903-where-the-flood-stands.md) had about 5,000. In the second round the senders kept up, so they do not explain it.
  The host may, and so may that day's changes to admission and [forwarding](4230-a-gateway-passes-calls-to-peers-with-room.md). It was not traced.
- **Churn partly measured its one sender.** In the third round that was half a second late even before the first kill, and the nodes refused next to nothing. In the second, each window that missed had a sender 348 ms late or more.
  Those runs still failed, and do not show that a punctual sender would pass.
- **The first churn's last 40 s are another matter.** From 10 s after the second return, the nodes refused up to three quarters of the calls, and had not recovered when it ended. That round was the most disturbed. It was not traced.
- **Restart misses widely.** Nearly all of its misses in the first and third rounds were refusals. [4231](4231-what-a-cold-node-spends.md) has what a cold node spends.

The next steps are to run the flood in turn with 54b080bd on an undisturbed host, and churn with six senders.
