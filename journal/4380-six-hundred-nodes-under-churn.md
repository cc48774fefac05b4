# 600 nodes under churn, and after a restart of all

> Decision, [load](areas/load.md).

**On 1,600 cores, 99.4% were on time through five minutes of churn, and a restart of all took a minute, give or take seconds. On 800 cores and the morning's code, both failed.** Each ran once.

## The questions

1. What is the capacity of 600 nodes for small calls, with TLS?
2. Are 99% of 40,000 a second on time for five minutes, while a node crashes every 5 s and returns 30 s later?
3. Are 99% on time again within a minute, when all are restarted into that load?

One machine carries 60 nodes at 200 calls a second, and [the last run of 600](1827-the-new-commit-on-600-nodes.md) was of another commit protocol, in plain text. A call took 16 core-ms there, so the smallest cluster that could answer was 100 machines of 8 cores with six nodes each, and eight for clients.

A call is `sample`: it reads 4 KiB of one of 24,000 objects, drawn by Zipf at 0.9, and saves an output. Refusals, and calls that a full client did not send, count as not on time.

## On 800 cores, at 54b080bd: no, and the load was above capacity

It ran once, on Zen 4 cores whose hosts took 11% on average, and up to 60% of one machine. It cost 345 core-hours.

| Load | On time | p50 ms | p99 ms | |
|---|---|---|---|---|
| [New nodes](capacity/t-600/capacity.md): 4,000, 10,000 and 20,000 a second | 81%, 86%, 94% | 291, 220, 245 | 5,400 to 3,200 | The best 10 s had 98.9% |
| 30,000, 40,000, 46,000 and 52,000 | 81%, 74%, 67%, 75% | 400 to 600 | 2,700 to 4,300 | 90% of the cores were taken |
| [Warm nodes, after a lull of three minutes](capacity/t-600/churn.md): 4,000 and 10,000 | **68% and 67%** | 478, 587 | 25,000, 11,000 | No fault |
| 20,000, with a crash every 5 s | 76% | 391 | 11,600 | |
| **40,000, with a crash every 5 s, for five minutes** | **78.7%** | 325 | 4,354 | From 40% to 94% in windows of 10 s |
| [After another lull](capacity/t-600/restart.md): 20,000 and 40,000 | **29% and 20%** | 1,608, 1,026 | 11,700, 42,300 | No fault |
| **The first and second minute after all are restarted** | **0.00% and 0.01%** | 61,000, 19,400 | 88,000, 70,400 | 85% and 79% were not sent, since the clients were full |

**No step had 99% on time,** so this cluster had no capacity by the project's measure. The most that was on time was 38,800 a second, of 52,000.

No output had wrong bytes, of 30,724 that were read back. Six could not be read within 65 s: five since their shards did not answer, and one since a client ran out of descriptors. One of those shards was traced, and had two holders on machines whose hosts took half.
The histories of one call in 2,000 lost nothing. [Under churn](capacity/t-600/churn-history.txt) they broke ISOLATED and EXPLICIT by lateness. [After the restart](capacity/t-600/restart-history.txt) they also **broke ANSWER seven times,** with up to 52 s.

### What was wrong with the run

- Six nodes were pinned to two of eight cores each, so **four had one core and two had two.** `fleet.py` now refuses that.
- The table left out calls that were not sent, and counted only one node's requests in six. Both are mended, and the tables here were made afterwards.
- One client's summary of the churn was cut off by a time limit, so those figures are of seven clients in eight. The busiest client had 87% to 95% of its cores taken.

### Why it missed

| Cause | The measurement | Since |
|---|---|---|
| Connections closed in each lull, and were dialled again under load | A node went from 2,600 descriptors to 410. Then a call took 41 ms of the transport's CPU, against 2.8 later | [Mended](4381-a-mesh-that-stays.md) |
| After the restart, nodes mostly dialled | [40 s later](capacity/t-600/profiles.txt), 27% to 33% of two nodes' samples were in `bind`, and 20% to 29% in handshakes | [In part](4381-a-mesh-that-stays.md) |
| A core is too little for a cold node | The JIT took a fifth of all cores for two minutes. A crashed node was ready 55 s after its start (17 to 132), so 20 were away, and not 6 | Open |
| Slow hosts | The slowest 1% spent their time in commits and look-ups, most of all on machines whose hosts took 30% to 49% | Open |

## On 1,600 cores, at 9145a717d: yes under churn, and at the edge after a restart

The first run could not tell the design from its lack of cores. So the second asks the same of 200 machines with three unpinned nodes each, which is a third of the customer's cores, and 14 clients. It is one load without a lull, and has the day's changes.

**The cores, the pinning, the clients and the code all changed, so this does not say what each gained.** No lull was run, so the mesh that stays was not tested here. The code still had the trial writes and large backlogs for slow disks, which 28feef00c took out.
The cores were Zen 4 again, and their hosts took 15%. It cost 484 core-hours. [Every step and window](capacity/u-600/small.md) is kept.

| Load | On time | p50 ms | p99 ms | |
|---|---|---|---|---|
| New nodes: 4,000, 10,000 and 20,000 a second | **92.8%,** 99.7%, 99.8% | 135, 63, 66 | 2,349, 481, 508 | The first 10 s had 86% |
| 30,000 and 40,000, still warming | **96.6% and 98.9%** | 68, 102 | 3,706, 1,120 | At 30,000, one client had seven eighths of the late calls. Its host took 60% |
| 40,000, for 20 s before the next two and 20 s after | 99.86%, 100.00% | 66, 53 | 510, 293 | |
| 50,000 | **98.89%** | 92 | 1,229 | Late at every client alike |
| 60,000 | **94.4%** | 132 | 2,464 | Three clients had 92% of the late calls |
| **40,000, with a crash every 5 s, for five minutes** | **99.44%** | 55 | 498 | Of 30 windows of 10 s, **four missed:** 94.5%, 98.0%, 98.9% and 98.5% |
| The minute after all are restarted | **31%** | 481 | 26,117 | In each 10 s: 0, 0, 1%, 25%, 63% and 97% |
| **The second minute** | **99.63%** | 83 | 694 | Its worst 10 s, the first, had 99.27% |

So capacity is between 40,000 and 50,000, and **the load was within it.** After the restart, single seconds first reached 99% at 57 s, dipped to 98.6% at 62 s, and reached it again at 64 s.

No output was wrong, of 47,273 that were read back. [The history](capacity/u-600/history.txt) of one call in 2,000 kept 17 promises, and every accepted call in it succeeded. Its checker calls EXPLICIT broken three times, and each was a client that ran out of its 20,000 descriptors.
Of the 12 million calls under churn, 6,784 were refused since a shard was unavailable, and 47 timed out. The longest waits, with resends, were about a minute, across the restart.

### Where the time goes, under churn

| | For each call | The hardware gives | Calls a second | A million calls take |
|---|---|---|---|---|
| Cores, for guests alone | 0.8 ms | 1,600 | 2,000,000 | 0.5 s |
| **The limit: the network** | 47 KiB sent | 135 MiB/s a machine, in one stream | **590,000** | **1.7 s** |
| Disks | 89 KiB written | Not measured for writes. They had a request 42% of the time | | |
| **Measured** | 17.9 ms of CPU | | **40,000** | **25 s: 15 times the limit** |

| Seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Machines serving, from the beginning | 34 | 36 | 54 | Machine 141, whose host later took 45% |
| 6 GiB stored | 48 | 57 | 79 | The same |
| Machines warm, from the load's start | 130 | 170 | 215 | Not traced |
| A crashed node ready, from its start | 18 | 32 | 79 | Not traced. So 9 to 14 were away in each 10 s. The last two were still starting at the restart of all |
| Nodes ready, from the restart of all | 27 | 37 | 67 | The three of one machine |
| Drained, from the load's end | 0.3 | 1.0 | 2.7 | Machine 141 |

| A call, in ms | Typical | Slowest 1% |
|---|---|---|
| Look-up | 14 | **677** |
| Placement and shipping | 4 | 74 |
| Waiting for a core | 1.3 | 19 |
| Disk, or pulling | 0.9 | 25 |
| Computing | 0.8 | 3 |
| Commit | **30** | **837** |
| The client, TLS and HTTP | 7 | **790** |
| **The whole.** Parts overlap, and 43% of the slowest ran twice | **56** | **1,758** |

Guests had 1.3% of the cores' time, the node's other threads 21%, its kernel 9%, the tunnel and other programs 13%, and the hosts 15%. 40% was idle, so calls mostly waited for other machines.
The last were last for slower machines. Half of the late calls were one client's, in the two worst windows, while its host took 58%. The four machines with most slow calls lost 26% to 49% to their hosts, and the median one 14%. The other two windows that missed were late at every client, and were not traced.

## What stands in the way

| Miss | The measurement |
|---|---|
| 15 times the limit | A call makes 11 requests between nodes, of which 4.9 are to witnesses. It takes 12 ms in the node, and 5.7 outside it. [The profile](capacity/u-600/profiles.txt) is flat: socket writes lead with 6%, and syncs have 4%. Only fewer messages would change that much |
| A quicker restart | Half of the nodes need 27 s to be ready. In that minute the cores were 89% taken, 24% by the JIT, and a success cost 74 ms. The customer's nodes have three times these cores, which was not run |
| Media on 600 nodes | Not run. It needs over 4,800 cores, and at most 2,048 could be borrowed |
