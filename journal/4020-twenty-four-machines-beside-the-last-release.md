# 24 machines, beside the last release

> Decision, [load](areas/load.md).

## The questions

One machine of 32 cores holds four nodes of 8, each with three quarters of all objects, all on one disk and with no uplink between them. And borrowed machines differ by a factor of two, so [earlier runs](3800-where-the-time-goes.md) cannot be compared with each other.

1. On the same 24 machines of 8 cores, with TLS, from disk and behind uplinks, what is goodput at a37c69a0 and now, in the mix of phones and the real mix, with and without masters?
2. Do 99% stay on time at 80% of it, in each 10 s, through a crash each minute, a viral object, two slow disks and a lost rack? Does twice the load leave 0.9 of it? Does the history keep the promises?

That takes 24 machines and two for clients, twice: once to find what to mend, and once afterwards. Four small machines came first, to show that the scripts work there. This entry is the first visit, at 5920e76a.

## The method

It is [the earlier one](3800-where-the-time-goes.md#the-method), with a new album of each mix, and 400 Mbit/s between each two of six racks. The machines were virtual, on Zen 5 cores, which are the quickest that we have had. Their hosts took 6% on average, and up to 46% of one machine.
**Each step ran once, for 15 s,** after a minute of warming, and the versions ran once each. Steps are 10% to 20% apart, so goodput may be that much higher. Each version's own native codecs set its limit and what is on time.
With masters, all 960 objects have theirs after the warm-up, so no call is the first for its photo.

## Goodput

| Calls a second for each core | The native limit | **Goodput** | The next step | CPU for each call: all, and its guest's | |
|---|---|---|---|---|---|
| [Phones, a37c69a0](capacity/r-24/old-phones.md) | 12.4 | **6.8** | 7.7: 96.7% on time | 127 and 88 ms | |
| [Phones](capacity/r-24/phones.md) | 14.5 | **8.8** | 9.6: 93.9% | 103 and 75 ms | 1.29 times |
| [The real mix](capacity/r-24/real.md) | 14.9 | **8.9** | 10.1: 89.1% | 95 and 67 ms | |
| [Phones, with masters](capacity/r-24/phones-masters.md) | | **12.5** | 14.4: 90.4% | 62 and 36 ms | 1.85 times |
| [The real mix, with masters](capacity/r-24/real-masters.md) | | **9.7** | 11.7: 94.3% | 77 and 51 ms | |

No answer was wrong, of 7,738 outputs that were read back. **8.3 is met on these machines, and that is their doing:** 8.8 is 60% of their limit, and earlier clusters reached 56% to 70% of theirs. It takes a core that does the mix natively in 73 ms.

## Where the time goes, in the mix of phones

| | For each call | The hardware gives | Calls a second | A million calls take |
|---|---|---|---|---|
| **The limit: cores** | 69 ms of native CPU | 192 cores | **2,792** | **358 s** |
| Disks | 3.8 MiB read | 2,390 MiB/s each | 15,000 | |
| Uplinks | At most 0.6 MiB sent | 2 Gbit/s for each rack | At least 2,400 | |
| **Goodput** | 103 ms of CPU | | **1,675** | **597 s: 1.67 times the limit** |

| Seconds from the beginning | Half of the machines | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Serving, after measuring their limits and the founding | 26 | 28 | 29 | All wait for the founding |
| 5 GiB stored | 42 | 45 | 45 | |
| Warm, from the load's start | 35 | 50 | 60 | Machines 15 and 13, whose hosts took 37% and 16% |
| Drained, from its end | 0.4 | 0.4 | 0.5 | One heavy call's length |

| A call, in ms | Typical at 80% of goodput | Slowest 1% | Typical at goodput | Slowest 1% |
|---|---|---|---|---|
| Look-up | 16 | 23 | 22 | 29 |
| Placement, and shipping | 2, 11 | 3, 20 | 10, 14 | 9, 21 |
| Waiting for a core | 4 | 10 | **146** | 218 |
| Disk, or pulling | 3 | 25 | 4 | 32 |
| Computing, with a sheet's tasks | **62** | **418** | 118 | **511** |
| Commit | **62** | 142 | 116 | 159 |
| **The whole** | **160** | **601** | **432** | **979** |

At goodput guests had 62% of the cores' time, the node's other threads and the kernel 20%, the machines' tunnel and other programs 9%, and the hosts 5.5%. **3.7% was idle,** so placement leaves little to gain, and each machine must be given less to do.
HEICs' thumbnails were 46% of the guests' time, JPEGs' 25% and contact sheets 13%. The last were last because of slower machines: three of the 24 had 64% of the slowest calls, and their hosts took 14% to 34% of them.

## A bad day, at 80% of goodput

[Every window](capacity/r-24/day.md) is kept. A node was killed at 20, 80 and 140 s, and started 30 s later.

| Event | On time, in windows of 10 s | Why |
|---|---|---|
| The first 10 s | 92.7% | The clients were new processes, and the late calls spent their time in them |
| A crash alone, and its return | 99.88% to 100% | |
| 6,000 small calls a second for one object | 99.88%, **97.4%,** and then at least 99.79% | One gateway made every refusal, with 11% of the cores idle. The viral calls were 60% and 93% on time, and then 99.9% |
| Two disks at 20 MiB/s and 50 operations a second | **97.4% and 98.1%** | [A shard that has both](4021-sparing-a-slow-disk-gained-nothing.md) cannot save its outputs |
| The same during a crash | **89.8% to 92.5%,** and 98.8% afterwards | Shards that are left with a slow disk could not confirm reads for 30 s |
| A rack is cut off | **97.4% and 97.6%,** and then at least 99.89% | For 15 s, 2.5% were late. Nearly all of their time was in the client, whose balancer learns of a silent node only when a call to it fails |
| It returns | **98.96%,** and then 99.79% | Not traced |
| Twice goodput, for 30 s | **0.94 of goodput.** The worst window had 0.89 | Three gateways refused nothing |

[The history](capacity/r-24/history.txt) of 1% of the calls lost nothing, and had no wrong answer. Its checker named two promises. ISOLATED counts the refusals of the overload, which is no fault that it knows. EXPLICIT names a GET that waited 54 s at a node of the rack that was cut off, from its clients too.
