# Where the time goes on separate machines

> Decision, [testing](areas/testing.md).

## The questions

One machine holds four nodes of 8 cores, each with three quarters of all objects and all on one disk. So it cannot answer these, for the mix of phones:

1. How far is a cluster from the hardware's limit, and where do a call's time and a machine's time go? That takes 24 machines of 8 cores, after three have shown that the script works.
2. What changes with ten times as many, where a node has hundreds of peers and nearly every read is another node's? That takes the most that can be borrowed, which is 2,048 cores.

## The method

`fleet_trial.py` ran [the mix of phones](../docs/goodput.md#the-mix-of-phones) in an open loop, with TLS, `reuse = off` and routed first sends. Each node stored 40 objects, as copies of one new album of 216 MiB, with Zipf 0.9 over
the copies and again within each. Its caches had 60 MiB, and files are read directly, so the objects came from disk. There were six racks, with no limit between them. Every reply was checked, and 1% of outputs were read back.

The machines were virtual, shared their hosts, and differ by up to a factor of two. Their network was a tunnel that took some of their cores, with a round trip of 2 ms. **Each step ran once.**

- **The limit.** Before its node starts, each machine runs every job of the album with the native codecs, on all cores at once. The limit is the sum of its cores over the mix's mean CPU time. It counts no reading, sending or saving.
  What is on time for a heavy job follows from the same timing on its client.
- **A call's phases** come from `log.phases`, which is new. The alternatives were histograms, which cannot say what the *slowest* calls waited for, and times in the reply, which would have to be stored with every outcome.
  Shipping overlaps the receiver's start by a receipt's trip, and a hedge runs beside the first attempt, so the parts can add up to more than the whole.
- **A machine's time** is the kernel's count for each thread, every 5 s. Sending is the transport's threads, and the tunnel among the other programs.

## 24 machines, at 30149166

192 Zen 3 cores, and two more machines for clients. No answer was wrong, of 2,150 outputs that were read back. [Every step's figures](capacity/n-24/table.md) are kept. In its last step, guests' threads that ended were counted as platform.

### Beside the limit

| | For each call | The hardware gives | Calls a second | For each core |
|---|---|---|---|---|
| **The limit: cores** | 105 ms of native CPU | 192 cores | **1,825** | **9.5** |
| Disks | 5.0 MiB read | 2,700 MiB/s each | 13,000 | |
| Network | 0.55 MiB sent | 172 MiB/s each, in one stream | 7,500 | |
| **Goodput:** 99.86% on time | 155 ms of CPU | | **1,114** | **5.8** |
| The next step: 87% on time | | | 1,183 of 1,369 | 6.2 |
| Twice the goodput: 45% on time | | | 977 of 2,191 | 5.1 |
| One node is killed, at 657 a second | | | 99.91% on time | |

So a million calls take 898 s where the hardware needs 548: **1.64 times the limit.** The target of 8.3 a core is 87% of the limit on these machines.
Three machines of a newer kind, in the rehearsal, had a limit of 13.6 a core, and were on time at 6.1 but not at 8.1.

### When the machines finished

| Seconds | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Start, with the founding, from the last probe's end | 9.9 | 10.4 | 11.1 | All wait for the founding |
| Storing 5 GiB, from the same moment | 20.6 | 22.2 | 22.9 | Machine 10 had the slowest cores, and lost 18% of them to its host just afterwards |
| Warm-up, until the JIT takes under 2% of the cores | 25 | 55 | 55 | Not traced. Calls were on time after 5 s |
| The drain after the last call was due | 0.3 | 0.5 | 0.8 | One heavy call's length |

| A call, in ms | Typical, at 821/s | Slowest 1% | Typical, at 1,114/s | Slowest 1% | Typical, at 2,191/s | Slowest 1% |
|---|---|---|---|---|---|---|
| Admission | 0.1 | 0.2 | 0.2 | 0.3 | 60 | 86 |
| Look-up | 10 | 13 | 14 | 23 | 13 | 23 |
| Placement and shipping | 8 | 10 | 16 | 29 | 14 | 23 |
| Waiting for a core | 2 | 4 | 60 | 127 | **358** | 312 |
| Disk, or pulling | 2 | 6 | 6 | 42 | 4 | 13 |
| Computing, with a sheet's tasks | **71** | **534** | **164** | **640** | 180 | **721** |
| Commit | 47 | 48 | 88 | 127 | 83 | 90 |
| The answer: HTTP, TLS and the client | 6 | 5 | 7 | 11 | 9 | 11 |
| **The whole** | **141** | **551** | **349** | **915** | **720** | **1,280** |
| Their native CPU time | 70 | 308 | 127 | 254 | 116 | 244 |

### What the machines did

| % of the cores' time | At 821/s | At 1,114/s | At 2,191/s |
|---|---|---|---|
| Guests | 45 | **63** | 67 |
| The platform's own code | 8 | 9 | 10 |
| The kernel, for the node | 5 | 8 | 9 |
| JIT and collector | 1 | 1 | 1 |
| Other programs, which are mostly the tunnel and the virtual machine's own | 6 | 8 | 8 |
| Taken by the host | 4 | 4 | 4 |
| Idle, with a read outstanding | 1 | 0 | 0 |
| Idle, for want of calls | 30 | 6 | 2 |
| *Sending, within the above* | *6* | *8* | *8* |
| *The disk had a request* | *21* | *21* | *19* |

At 1,114 a second a machine held 7.5 calls that computed, 4.6 that waited for a core, 4.2 in their commits, 0.9 in look-ups, 1.0 being placed or shipped, and 0.4 at a disk. **The machines were busy,** from 91% to 97%, so each must be given less to do.

| Job | Share of calls | On a core, ms | Share of that time |
|---|---|---|---|
| A HEIC's thumbnail | 20% | 244 | **39%** |
| A JPEG's | 60% | 44 | 21% |
| A preview | 10% | 221 to 265 | 20% |
| A contact sheet | 5% | 344 | 13% |
| A sound | 5% | 171 | 7% |

### Why the last were last

- **More work.** At 1,114 a second, 59% of the slowest calls were previews, which are 10% of calls. Computing was the longest phase of 77%.
- **A slower machine.** The host took 20% of machine 7's cores, and it had 15% of the slowest calls, and 34% to 41% above capacity. At lower rates it was machine 3, which lost a third. Placement did give them a quarter less.
- **A hedge** starts at 600 ms, so it doubles just the heaviest calls: 56% of the slowest at 1,004 a second.
- Under overload the fair shares refuse thumbnails first, so an admitted call's native time rose from 107 to 132 ms. That is why fewer calls are on time.
- In the first 5 s, 13% were late. Most of their wait was before a gateway admitted them, while cold clients and nodes made their TLS connections.

## 24 machines again, after each big change

These were other machines each time, so only the shares of their own limits compare, and those only roughly: a busy host costs the tail more than it costs the limit.

| | [30149166](capacity/n-24/table.md) | [50059542](capacity/o-24/table.md), with the admission window | [60cc5faa](capacity/q-24/table.md), with cheaper entries and acceptance |
|---|---|---|---|
| The limit, for each core | 9.5 | 11.3 | 10.9 |
| Taken by the hosts, at about half of it | 2.9% | 0.1% | 9% |
| **Goodput for each core, and its share of the limit** | **5.8, 61%** | **7.9, 70%** | **6.1, 56%** |
| The next step | 75%: 87% on time | None until the overload | 61%: 90% on time |
| Its median and 99th percentile, ms | 349, 813 | 298, 616 | 370, 837 |
| CPU for each call there: guests, the node's other threads, other programs, ms | 116, 27, 14 | 91, 19, 10 | 107, 24, 11 |
| On time for each core at 120% to 125% of the limit | 5.1 | 7.3 | 5.5, at 140% |
| The median then, ms | 720 | 421 | 435 |
| The typical commit at 45% of the limit, and at goodput, ms | 47, 88 | 32, 77 | 62, 94 |
| The slowest 1% that ran twice, at goodput | 13% | 69% | 23% |
| On time while one node is killed | 99.91%, at 36% of the limit | All but 2 of 64,000, at 49% | 99.69%, which is the step of its goodput |

**These three runs do not show that either change gained anything.** The best had the quietest hosts. The third run does show the transport's threads at 3.5 ms a call, from 5.1 and 7.4, partly because senders now encrypt on their own.
In it, two gateways of 24 made all the refusals just above capacity, and with cores to spare about 80% of the slowest calls ran twice.

[240 machines](3801-where-the-time-goes-on-240-machines.md) answer the second question.
