# What is left of a call's waits, and of the node's CPU

> Decision, [invocations](areas/invocations.md).

**The aim of 40 ms for look-up, placement and commit is missed on separate machines, and the node's CPU for each call is as it was.** This is what stands in the way.

## Where an entry waits

Timers were put around each step, in a build that was not kept. Six nodes shared six cores on loopback, with 12% of them idle, before [6100](6100-a-nodes-threads-go-before-its-guests.md) and [6101](6101-rounds-are-shared-only-near-capacity.md).

| ms | As it was | Without gaps | And with guests at nice 19 and a slice of 100 ms |
|---|---|---|---|
| The commit | 36.2 | 24.4 | 12.2 |
| Of it, uploads of large outputs and the rest of preparing, averaged over all calls | 3.4 | 4.5 | 2.3 |
| The entry | 26.9 | 14.8 | 7.2 |
| Of that, the follower's sync | 4.0 | 3.2 | 2.0 |
| Its witnesses, with the gap | 14.4 | 6.0 | 2.4 |
| What is then left of the leader's own round | 4.4 | 0.8 | 0.2 |
| A request's wait for a thread, 14 times a call | 0.48 | 0.52 | 0.28 |

On separate machines the rest is round trips. A look-up has two in series: to the leader, and its question for a term. A commit has four: the claim, the proposal, the append and the testimony, of which the last two each wait for a sync.
On 240 machines one round trip took 6 to 10 ms, and not the idle network's 2, since the tunnel is a program on the same busy cores. So at half load, with no gap, look-up and commit still took over 70 ms. At goodput the gap adds 50, on purpose.

## What was tried or weighed

| Idea | Result |
|---|---|
| A log's segment is filled with zeros first, so that a sync needs no commit of the file system's journal | On ext4 in a loop file, a sync of 60 KB fell from 2.5 and 2.8 ms to 1.3, and flushes from 1.8 to 1.0, for half as many bytes more. `fallocate` alone gave 2.1 and 2.4. **Not kept:** a power cut could then leave the end of an entry without its middle, which `SegmentFile` must take for rot and not for a torn write |
| The node's threads are confined to one core of three | Two nodes, five turns: 14.1 ms of their CPU a call against 15.9, while they were still warming, which favoured it. Their waits for a core rose from 18 ms to 27. Keeping guests off that core gained no more. Not kept, since loads of small calls need every core |
| Witnesses are told of an entry while it is being synced | Not built. After a power cut a majority could have promised an entry that nobody has |
| The gateway asks a follower for its term while it asks the leader | Not built. It saves one round trip and no request, and the gateway would have to judge generations and revivals |

## The node's CPU

The profile is as flat as in [3680](3680-what-an-entry-costs-is-cold-code.md). Of the recent fixes that had not been timed:

| | ms a call |
|---|---|
| Trimming the C library's heap every second | 0.06 on one node at 72 calls a second, and 0.3 on the 240 machines |
| One arena for Netty, the bound on logs' caches, and receipts | None is among the frames that the profile gives over 0.1 ms. A routed call leaves no receipt |
| The round trip before a forwarded call | It happens for 0.0004 of the calls at goodput |

On a guest's thread the host takes about 2.5 ms of 64: 0.7 to copy and check the source, 0.55 to reset the memory, 0.7 for interrupts and 0.14 for page faults.

## Afterwards, on 24 machines

This is one run, with the day's other changes and on other machines than [the last](4023-where-scale-stands.md), so it shows no single change's gain.

| A typical call at goodput, ms | Before | After |
|---|---|---|
| Look-up | 18 | 15 |
| Placement and shipping | 23 | 13 |
| Commit | 110 | 97 |
| **Together** | **151** | **124** |
| The same at 40% of the limit | 78 | 72 |
| Pushes of chunks, for each call | 1.1 | 0.6 |
