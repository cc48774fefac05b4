# Only the majority of a commit asks its witnesses

> Decision, [replication](areas/replication.md).

## The problem

A lone commit made three rounds of two witnesses each: six of a media call's 15 requests, and half of its syncs. Each round also made and renamed a file in memory at three nodes.

## Each change

Six nodes on four cores of a busy machine took 100 calls of `sample` a second, each with an output. The changes were switched on one running cluster, in three turns of 5 s each. Batching for followers was held off but for the last row.
Each row includes those above it. CPU is for all nodes and one call, and other work on the same cores moves it by 10%, so trust the counts.

| | CPU, ms | Switches | Requests | To witnesses | Syncs | System calls |
|---|---|---|---|---|---|---|
| Before | 31.0, 30.6, 26.1 | 163 | 12.3 | 6.1 | 9.7 | 537 |
| The boot record is written in place, and records stay open | 27.5, 23.8, 26.3 | 168 | 11.8 | 6.0 | 9.0 | 464 |
| The third replica is sent an entry after its commit, and asks nobody | 24.3, 24.6, 24.0 | 141 | 10.2 | 4.2 | 7.2 | 421 |
| A leader's sync does not wake its commit thread. **Removed again** | 26.3, 25.3, 24.7 | 146 | 10.2 | 4.3 | 7.8 | 434 |
| Followers always get batches. **Left to busy nodes,** as before | 26.0, 23.3, 22.0 | 140 | 9.5 | 4.2 | 6.8 | 405 |

The last would leave every write on two disks for 0.4 s in order to save CPU that is idle.

## Why the rule stands

No acknowledgement counts before it is witnessed. Ratis uses one only to raise the commit index, and one that ends at or before the leader's commit index cannot raise it, under any configuration.
If a later leader counts on the same entry, the follower waits for a round then. The witnesses still hear of the entry with the next round, within a second.

Two faults were put in by hand. With a promise that was only to be told later taken as told, `MachineSimulationTest` failed at seed 2. With the comparison off by one, `WitnessedAcknowledgementsTest` failed.
It first did not: its nodes were busy, and so told their followers an old commit index. The simulator has no Raft, so only that test sees the comparison.

A commit no longer takes the quicker of two followers. If the one that is asked has stopped, one write waits 25 ms.

## Not built

| Idea | Why not |
|---|---|
| The leader's round begins when its own sync ends | It saves a round's wait and no work. The log's thread would have to take the log's lock, which closing holds while it waits for that thread |
| An idle round renews the lease without a sync | One round a second, of over a hundred at the customer's rate |
| One message for both testimonies, or testimony inside appends | It needs leader and follower to share witnesses, which they do only up to 19 nodes |
| A leader promises a thousand entries ahead | After a reboot it could support nobody until both peers answered, which changes the rule |
| Up to 40 ms between rounds, and not 15 | By estimate 1.3 requests fewer for a call at saturation, for up to 50 ms more on every commit |
| More than 16 KiB of log is preallocated | Zeros that reach the disk before their entries write every stored byte once more |

## Slow disks

The case of [1556](1556-liveness-does-not-wait-for-disks.md) was run again, and at first left 15 and 48 keys unwritten after a minute. The boot record now shared the records' class and its `O_DSYNC`.
That costs nothing in memory, but the library that slows the disks delays every such write. Without the flag the last key was written after 17.8, 17.6, 13.5 and 13.7 s, which is as before, and misses the 15 s twice.
The two groups of times are one commit apart. The likely cause is writers that miss a new leader's first batch, and wait for it because only one entry is in flight. That was not traced.
