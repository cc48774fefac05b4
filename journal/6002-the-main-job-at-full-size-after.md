# The main job at full size, after the work on speed

> Decision, [load](areas/load.md).

## The questions

They are [those of the run before](6000-the-main-job-at-full-size-before.md#the-questions), at the same size: how far is the main job from the limit under churn, where does its time go, and does the history keep the promises?

## The answer

**The aims are missed. Goodput under churn is 6.9 a core, from 6.8, and that is 1.85 times the limit, from 1.69.** The most that is on time rose from 7.1 to 7.8 a core, and a call's CPU time fell from 127 ms to 113.
The limit is our own codecs, and it rose with them and with the machines, from 11.5 to 12.7. So the cluster still does 61% of it when it is full.

It ran once, at 67d68f90d, with the same album, on other machines of the same kind and 10 clients. From second 20 to 80 a node was killed every 12 s. [Every step](capacity/x-240/table.md) is kept.

| | For each call | The hardware gives | Calls a second | For each core | A million calls take |
|---|---|---|---|---|---|
| **The limit: cores** | 79 ms of native CPU, from 61 to 104 by machine | 1,920 cores | **24,456** | **12.7** | **41 s** |
| Disks | 4.6 MiB read | 3,190 MiB/s each | 166,000 | | |
| Network | 0.73 MiB sent | 156 MiB/s each, in one stream | 51,000 | | |
| **Goodput:** 99.63% on time | 121 ms of CPU | | **13,206** | **6.9** | **76 s** |
| The next step: 98.4% | 118 ms | | 14,429 | 7.4 on time | |
| And the next: 95.5% | 113 ms | | 15,652 | 7.8 on time | |

| Seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Measuring the limits, from the beginning | 10 | 12 | 18 | Machines 132 and 187, whose hosts later took 40% to 65% |
| Serving | 39 | 41 | 58 | The founding waited for its first seed. Not traced further |
| 57 GiB stored | 49 | 57 | 70 | That seed, and machines 84 and 132 |
| Warm, from the load's start | 40 | 70 | 110 | Not traced |
| Drained, from its end | 0.4 | 0.6 | 0.8 | One heavy call's length |

| A call at goodput, in ms | Typical | Before | Slowest 1% | Before |
|---|---|---|---|---|
| Look-up | 14 | 15 | 49 | 29 |
| Placement, and shipping | 1, 10 | 15, 11 | 10, 46 | 14, 14 |
| Waiting for a core | 32 | 35 | 125 | 30 |
| Disk, or pulling | 7 | 7 | 83 | 67 |
| Computing, with a sheet's tasks | 97 | 96 | **427** | 508 |
| Commit | **99** | 114 | **335** | 185 |
| The client, TLS and HTTP | 14 | 7 | 68 | 11 |
| **The whole** | **268** | **294** | **1,093** | **853** |
| Ran twice | 0 | 0 | 17% | 0.2% |

| At goodput | % of the cores' time | CPU for each call, ms | The same when full | Before, when full |
|---|---|---|---|---|
| Guests | 51 | 79 | 79 | 90 |
| The node's other threads, and its kernel | 19 | 21, of which the transport has 3.8 | 19 | 20 |
| JIT and collector | 3 | 4.7 | 2.8 | 2.3 |
| The tunnel and the kernel's workers | 11 | 16 | 14 | 15 |
| Taken by the hosts | 6 | | | |
| Idle, with a read outstanding, and without | 1 and 9 | | | |

No output was wrong, of 12,852 that were read back. [The history](capacity/x-240/history.txt) of one call in 200 kept 17 promises, and every accepted call in it succeeded. It breaks ISOLATED by the refusals of the steps above capacity.

## Why the last were last

**The tail is longer than before, and one run cannot say whether the code or the machines did that.**

- The hosts took over 30% from 12 machines in the step of goodput, against 3 before. Three disks stalled, one for 16 s. The idle round trip was 3 ms, against 1.
- That step began 40 s into the load, against 90, to save the cluster's time. The JIT still took twice as much.
- The four machines with most slow calls had 13% of them, as before. So the longer tail is spread, as it would be by warming, and also by rules that fire too often. 68 nodes were judged slow, against 13. Of those, 49 had lost over a fifth to their hosts in some step, and four no more than 5%.

A run of both builds on the same machines would tell. It was not made, since this one cost 334 core-hours.

## What each change gained by itself

None was timed alone on these machines. Each entry has its method and its worse runs.

| Change | By itself | Here |
|---|---|---|
| [HEICs](6500-a-heic-in-fewer-instructions.md) and [H.264](6501-h264s-residuals-in-fewer-instructions.md) | 0.90 to 0.97 of their time, and about 0.95 | With the next two, and quicker machines: 79 ms, from 90 |
| [Reading](6600-a-jpegs-lanes-keep-values-in-groups.md) and [writing](6601-the-jpeg-writer-transforms-in-sixteen-bits.md) JPEGs | 0.86 of a thumbnail's | |
| [Checks for NaN](6602-the-engine-leaves-out-unseen-checks-for-nan.md), and [sound's kernels](6603-mp3-quantizes-every-line.md) | 0.75 to 0.94 of a sound's | |
| [Shorter slices for the node](6100-a-nodes-threads-go-before-its-guests.md) | Commits of 18 ms, from 26, on one machine | With the next: 99 ms, from 114 |
| [Rounds are shared only near capacity](6101-rounds-are-shared-only-near-capacity.md) | 14 ms, from 20, below capacity | |
| [Placement waits for no answer](6400-placement-asks-beside-the-look-up.md) | 1.5 to 2.2 ms, from 3.3 to 4.2 | 1.3 ms, from 15. Questions fell from 4.0 to 2.7, but rose from 0.4 to 3.2 at a third of the limit |
| [Hedges by progress](6401-a-hedge-asks-how-far-the-call-is.md) | In a model, 0.4% run twice, from 1.7% | At a third of the limit, 14% of the slowest, from 40% |
| [Slow machines](6200-nothing-waits-for-a-slow-machine.md) | A p99 of 142 ms, from 215, beside one | Not shown |

## What stands in the way

| Miss | The measurement |
|---|---|
| 1.5 times the limit | It allows 118 ms of a core for a call, and a full cluster takes 128. Of those, 14 are the tunnel and the kernel's workers, 7 the hosts', and 7 idle. With the node's 22, guests keep 61% |
| 8.3 a core | It allows 120 ms. Cheaper guests would do it, but [two fifths of a HEIC's decoding is one serial chain](6500-a-heic-in-fewer-instructions.md) |
| The node's 22 ms | [Its profile is flat](6103-what-is-left-of-the-waits-between-nodes.md). A call makes 14 requests between nodes and sends 650 KiB, of which small outputs' trip by the gateway and placement's questions could go |
| Goodput below that | Between 54% and 59% of the limit, 0.9% were refused and 0.7% late, while 6% of the cores were idle |
| A new process | It was not worked on. [Every option](3713-what-a-restart-costs.md) for its 40 core-seconds has cost more than it saved |
