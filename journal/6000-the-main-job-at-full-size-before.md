# The main job at full size, before the work on speed

> Decision, [load](areas/load.md).

## The questions

One machine holds four nodes of 8 cores, so it has no slowest machine in a hundred, and no node with hundreds of peers. Media last ran on [240 machines](3801-where-the-time-goes-on-240-machines.md) at ea82c902.

1. On the largest cluster that can be borrowed, how far is 2b368238 from the limit in the mix of phones, while 2% of nodes crash each minute?
2. Where does a call's time go there, and why are the last ones last?
3. Does a recorded history keep the promises?

Four machines come first, to show that the scripts work.

## The answer

**Goodput under churn is 6.8 a core, which is 1.69 times the limit.** At ea82c902 it was 3.7 and 2.9 times, without crashes. The tail is no longer what fails: the machines are busy.
One run on other machines cannot say how much of that gain is the code's. Their hosts took 5% to 7%, against 9% to 13% then, and admission was rewritten in between.

It ran once, by [the earlier method](3800-where-the-time-goes.md#the-method), on 240 nodes of 8 Zen 4 cores and 9 clients, with a new album and a round trip of 1 ms. From second 30 to 120 a node was killed every 12 s, and started 30 s later.
Single calls' figures are from one call in four. [Every step](capacity/v-240/table.md) is kept.

| | For each call | The hardware gives | Calls a second | For each core | A million calls take |
|---|---|---|---|---|---|
| **The limit: cores** | 87 ms of native CPU, from 63 to 124 by machine | 1,920 cores | **22,021** | **11.5** | **45 s** |
| Disks | 4.6 MiB read | 2,330 MiB/s each | 120,000 | | |
| Network | 0.75 MiB sent | 112 MiB/s each, in one stream | 36,000 | | |
| **Goodput:** 99.90% on time | 127 ms of CPU | | **12,992** | **6.8** | **77 s** |
| The next step: 93.8% | 127 ms | | 14,534 | 7.1 on time | |
| At the limit's rate: 58% | 136 ms | | 22,021 | 6.7 on time | |

| Seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Measuring the limits, from the beginning | 10 | 13 | 19 | Machines 19, 157 and 59, whose hosts later took 20% to 30% |
| Serving | 31 | 33 | 39 | The founding waits for all. Then machines 40, 186 and 19, whose hosts took 27% to 57% |
| 57 GiB stored | 42 | 48 | 53 | Machines 40, 59 and 157 |
| Warm, from the load's start | 40 | 50 | 80 | Machines 92 and 75 have the slowest cores. 184 was not traced |
| Drained, from its end | 0.5 | 0.6 | 0.8 | One heavy call's length |

| A call, in ms | Typical, at 9,909/s | Slowest 1% | Typical, at goodput | Slowest 1% |
|---|---|---|---|---|
| Look-up | 13 | 38 | 15 | 29 |
| Placement, and shipping | 3, 9 | 7, 19 | 15, 11 | 14, 14 |
| Waiting for a core | 3 | 8 | 35 | 30 |
| Disk, or pulling | 3 | 37 | 7 | 67 |
| Computing, with a sheet's tasks | **73** | **474** | 96 | **508** |
| Commit | 64 | 147 | **114** | 185 |
| **The whole** | **170** | **644** | **294** | **853** |
| Ran twice | 0 | 28% | 0 | 0.2% |

| At goodput | % of the cores' time | CPU for each call, ms |
|---|---|---|
| Guests | 57 | 89 |
| The node's other threads, and its kernel | 17 | 20, of which the transport has 3.9 |
| JIT and collector | 1.5 | 2.5 |
| Other programs: the tunnel that is these machines' network, and the kernel's workers | 11 | 16 |
| Taken by the hosts | 5 | |
| Idle, with a read outstanding, and without | 1 and 8 | |
| *The disk had a request* | *62* | |

The last were last for more work on a slower machine: 80% of the slowest calls were HEICs and sheets, and the four machines with most of them lost 13% to 38% to their hosts. Commit was the longest phase of only a tenth.
The crashes cost nothing that shows: each 10 s up to goodput had at least 99.88% on time. Above capacity, 237 of 240 gateways shared the refusals.

No output was wrong, of 17,026 that were read back. [The history](capacity/v-240/history.txt) of one call in 200 kept 17 promises, and every accepted call in it succeeded. It breaks ISOLATED by the refusals of the steps above capacity, which the checker does not know as a fault.

## What was chosen from it

Each machine must be given less to do. 1.5 times the limit needs 10 ms less outside the guests, and 8.3 a core needs 20 ms less in all.

| To cut | The measurement |
|---|---|
| Bytes and messages, which the tunnel charges for | A call sends 770 KiB in 15.7 requests: 236 KB of outputs as files, 197 of pulls, 196 of continuations, and 135 for small outputs, which travel four times |
| Questions of placement | 4.0 a call and 15 ms, while 8% of the cores are idle |
| Waits for the kernel's scheduler | [On one node](capacity/v-240/run-queues.txt), virtual threads' carriers ran for 17 s and waited for 29. One log entry takes 58 ms |
| Guests | HEICs have 40% of their time, JPEGs 24% and sheets 19% |

## What went wrong

The first try never began. One machine of 250 did not get its files, the founding waits for every node, and all others waited until their time was up. A client took that machine's place in the second try.
Copying 600 MB to each machine also took almost five minutes. So the run cost 526 core-hours, of which the trial that counted had 170. Copy first, see who has the files, and only then name the hosts.
