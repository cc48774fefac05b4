# The flood on 23 nodes, where the sender is the limit

> Decision, [load](areas/load.md).

**The bound is not shown to hold 0.9 of capacity on 23 nodes, and its capacity was 0.91 of a37c69a0's.** An outside check ran on a quiet machine of 32 cores, three times for each version in turn.
It has real compilers, small calls with routed ids and Zipf 0.9, and one Python process as its sender. It finds the highest rate with 99% on time, and then offers twice and ten times that for 20 s each. Every run failed.

## The first series measured an interrupt

| 23 nodes on 31 cores | a37c69a0 | 50059542 |
|---|---|---|
| Capacity, a second | 1,083, 1,373, 1,474 | 2,367, 993, 1,649 |
| On time over capacity, at twice | 0.07, 1.06, 0.05 | 0.00, 0.07, 0.31 |
| At ten times | 0.04, 0.03, 0.03 | 0.02, 0.05, 0.02 |

I first took this for a collapse that five nodes do not show. But calls with no reply in 35 s ended together on all nodes, so they had been sent late. The check puts its sender on the last core, and on a machine like it
that core takes every interrupt of the disk. Without that core, capacity was four times as high. **Keep a sender off the core that `/proc/interrupts` shows for the disk.**

## The second series

| 23 nodes on 30 cores | a37c69a0 | 79d4fc41 |
|---|---|---|
| Capacity, a second | 5,577, 6,042, 6,065 | **5,370, 5,519, 5,824** |
| On time over capacity, at twice | 0.04, 0.04, 0.03 | 0.09, 0.54, 0.42 |
| At ten times | 0.03, 0.02, 0.02 | 0.04, 0.03, 0.03 |
| *At twice, in six windows of 10 s:* | | |
| The p99 of how late the sender was | 1.4 to 4.3 s | 0.7 to 2.0 s |
| The median success, less the median refusal | 1.4 to 2.3 s | 0.2 to 0.4 s |
| Successes a second, on time or late | 4,589 to 8,333 | 6,493 to 7,832 |
| CPU for each success | 4.7 to 8.0 ms | 3.9 to 5.1 ms |
| New terms, in all | 114 | 0 |
| Cores that C2 took | 2.2 to 3.6 | 0.6 to 1.8 |

No write that was read back was lost or wrong, and no node died. The check also counted over 100,000 calls of each run as having no outcome in 30 s, since it times them from when they were due.

The sender manages about 11,000 a second, which is just twice the capacity. At ten times it was 25 to 45 s late, so those rows say nothing about the nodes. The new nodes refuse at once, so a refusal's time is about the sender's own delay,
and a success takes under half a second more. That suggests that they would be on time for a quicker sender. It is an inference, and was not measured.

The lower capacity was not traced. A success costs less, so my guess is that the bound refuses over 1% at a rate that the old nodes still served by queueing.

## What stands in the way

1. A sender of several processes, on cores of their own. Ten times is 55,000 a second, whose refusals would take the nodes about 3 cores.
2. The refusals just below saturation: 7,000 a second succeed, and only 5,500 count as capacity.
