# Where the time goes on 240 machines

> Decision, [testing](areas/testing.md).

The main job at the largest size that could be borrowed: **240 nodes of 8 cores and 16 clients, which is 40% of the customer's 600.** It ran once, at ea82c902, by [this method](3800-where-the-time-goes.md#the-method), on Zen 4 cores with 960 shards.
No answer was wrong, of 2.4 million replies and 20,404 outputs that were read back. No history was checked. Single calls' figures are from one call in four. [Every step's figures](capacity/p-240/table.md) are kept.

**Goodput was 3.7 a core: 2.9 times the limit, and under half of the target.** A call costs about what it does on 24 machines. What fails is the tail, and it comes from a few slow machines that the cluster goes on relying on.

## Beside the limit

| | For each call | The hardware gives | Calls a second | For each core | A million calls take |
|---|---|---|---|---|---|
| **The limit: cores** | 96 ms of native CPU, from 62 to 137 by machine | 1,920 cores | **20,100** | **10.5** | **50 s** |
| Disks | 4.1 MiB read | 2,470 MiB/s each | 145,000 | | |
| Network | 0.62 MiB sent | 85 MiB/s each, in one stream, and 8 at worst | 33,000 | | |
| **Goodput:** 99.47% on time | 166 ms of CPU | | **7,034** | **3.7** | **142 s** |
| The next step: 98.86% | 156 ms | | 9,044 | 4.7 | 111 s |
| The most that succeeded, on time or late | 148 ms | | 11,500 | 6.0 | 87 s |

| Offered, a second | 2,010, cold | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249, five crashes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| For, seconds | 15 | 20 | 30 | 15 | 15 | 15 | 15 | 15 | 15 | 15 | 60 |
| On time | 95.1% | 99.25% | 99.47% | 98.86% | 84% | 78% | 80% | 73% | 38% | 96.8% | 98.1% |
| On time, for each core | 1.0 | 2.6 | 3.7 | 4.7 | 4.8 | 5.0 | 5.7 | 5.7 | 5.0 | 5.1 | 5.2 |
| Refused | 0 | 0 | 0 | 0.2% | 2.4% | 12% | 18% | 23% | 60% | 2.6% | 1.1% |

The crashes were the customer's 2% a minute: a node was killed every 12.5 s, and started 30 s later. It served 7 to 14 s after that. No call failed or went unanswered.

## When the machines finished

| Seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Measuring the limits, from the beginning | 11 | 14 | 29 | Machines 105 and 106. Their hosts took 60% of their cores under load |
| Start, from the beginning | 51 | 53 | 71 | The founding waits for every node, so for those two. They and machine 99 were then the last to serve |
| Storing 51 GiB, from the beginning | 64 | 74 | 95 | The same three |
| Warm-up, until the JIT takes under 2% of the cores | 55 | 60 | 110 | Machines 173, 189 and 154: among the slowest tenth by native time |
| The drain after the last call was due | 0.5 | 5.6 | 6.4 | A fault. The last crash took one shard's majority for 6 s, and its calls waited up to 12 s |

| A call, in ms | Typical, at 7,034/s | Slowest 1% | Typical, at 11,053/s | Slowest 1% | Typical, at 25,121/s | Slowest 1% | Typical, with crashes | Slowest 1% |
|---|---|---|---|---|---|---|---|---|
| Admission | 0.3 | 2 | 0.3 | 1 | 0.2 | 0.2 | 0.2 | 0.4 |
| Look-up | 20 | 154 | 33 | 310 | 23 | 202 | 26 | 148 |
| Placement and shipping | 17 | 95 | 45 | 95 | 35 | 61 | 32 | 61 |
| Waiting for a core | 3 | 12 | **383** | 253 | 65 | 193 | 18 | 31 |
| Disk, or pulling | 3 | 62 | 7 | 113 | 7 | 50 | 5 | 129 |
| Computing, with a sheet's tasks | **92** | **628** | 168 | 777 | **181** | 600 | 111 | **607** |
| Commit | **80** | **503** | 134 | **1,426** | 119 | **1,075** | **118** | 447 |
| The answer: HTTP, TLS and the client | 9 | 28 | 12 | 21 | 10 | 15 | 10 | 17 |
| **The whole** | **215** | **1,163** | **748** | **3,011** | **431** | **2,164** | **309** | **1,292** |
| Their native CPU time | 73 | 161 | 82 | 126 | 112 | 142 | 72 | 173 |
| Those that ran twice, so that parts overlap | 0 | 47% | 5% | 6% | 0 | 6% | 0 | 22% |

## What the machines did

| % of the cores' time | At 7,034/s | At 11,053/s | At 25,121/s | With crashes |
|---|---|---|---|---|
| Guests | 37 | 56 | 60 | 53 |
| The platform's own code | 9 | 10 | 9 | 9 |
| The kernel, for the node | 6 | 9 | 8 | 7 |
| JIT and collector | 3 | 2 | 1 | 1 |
| Other programs, which are mostly the tunnel and the virtual machine's own | 7 | 9 | 9 | 9 |
| **Taken by the hosts** | **13** | 9 | 9 | 10 |
| Idle, with a read outstanding | 1 | 0 | 0 | 1 |
| Idle, with no call ready to run | 25 | 4 | 5 | 10 |
| *The transport's threads, within the above* | *3* | *4* | *4* | *4* |
| *The disk had a request* | *22* | *23* | *23* | *25* |

At 7,034 a second a machine held 4.0 calls that computed, 0.1 that waited for a core, 2.3 in their commits, 0.8 in look-ups, 0.6 being placed or shipped, and 0.1 at a disk. So its calls waited for other machines about as long as they computed.

## Why the last were last

1. **Slower machines.** At 7,034 a second the hosts took over 30% from 21 machines. 12% of calls ran or arrived on one of those, and 2.7% of them were late, against 0.32% of the rest.
2. **Waiting for those machines.** Placement did spare 105 and 106, which ran 40% to 46% as many attempts as the median machine, and later 16%. But they went on leading shards, where an entry took 160 to 660 ms, against 28 to 57 on the median machine.
   The typical call waits for busy hosts too. At 35% of the limit its look-up took 20 ms and its commit 80, against 5 and 29 on 24 quiet machines, and 15 and 60 on 24 whose hosts took as much as these.
3. **Slow gateways refuse what others could do.** During the crashes 10% of the cores were idle, and those two machines made 96% of the 6,214 refusals. A quick refusal also draws more calls from a balancer that picks the less busy node.
4. **The admission windows do not act together.** At 11,053 a second the cores were full, but only 9 gateways refused, and queues grew to 27 calls a machine. Twenty seconds later they fell to 3, and successes dropped by a sixth.
   At 13,666, 36 gateways made every refusal, about 1,000 each, and the other 204 none.
5. **More work.** HEICs, previews and sheets are 35% of calls, and were 69% of the slowest at 7,034 a second. Nearly half of the slowest also ran twice, since a hedge starts at 600 ms.
6. **The crashes cost little.** The 10 s before them had 98.0% on time, and their minute 98.1%.

## What stands in the way of twice the limit

Twice the limit is 10,050 a second. The cluster did that much, but with 1.1% refused and 0.85% late, where 1% is allowed for both. **It is the tail, so move the slow machines' work:**

| Change | The measurement that shows it | At most |
|---|---|---|
| A gateway that is slower than its peers passes calls on, and does not refuse them | Cause 3 | 98.1% becomes 99.1%, which is twice the limit |
| A node whose entries take four times its peers' gives up its leads | Cause 2: commit and look-up are about half of the slowest calls' time | Not measured |
| Windows that follow the cluster's queues, and not each gateway's own luck | Cause 4: at 11,053 a second 13% were late | From 4.8 on time for each core to the 5.7 that it gave later |

Beyond that the machines are busy, and each must be given less to do. At saturation a call took about 150 ms: 108 in its guest, 27 in the node's other threads, and 16 in other programs. Guests had 60% of the cores.
The target of 8.3 a core is 79% of this limit, and leaves 120 ms for all three and for the hosts. **So it cannot be met on such machines without cheaper codecs,** of which HEIC's is 40%.

## What grows with the cluster

| At saturation | 24 machines | 240 |
|---|---|---|
| The node's CPU outside guests, over a call's native time | 0.21 and 0.26, in two runs | 0.28 |
| Requests between nodes, for each call | 12.9 | 18.0 |
| Of them, placement's questions, and the time that they take | 1.7, and 5 ms | 4.7, and 24 ms |
| The transport's CPU for each call in the first 15 s, while connections are made | 11 ms | 31 ms |
| Descriptors | about 570 | 1,900 |

## What this does not show

- 600 nodes, a limit on uplinks, more than 40 objects a node, or any rate for more than a minute.
- How much of the tail is the size and how much the noise. A later cluster of 24, whose hosts took as much on average, reached 56% of its limit, but that was a later commit. Dedicated machines may do far better, but any 600 will have a few slow ones.
- The first steps were also the warm-up, and the JIT still took 3% at 7,034 a second. Goodput lies between that step and the next.
- A call's record does not name its shard's leader, so cause 2 rests on the leaders' own timers.
