# 24 machines, after the work on speed

> Decision, [load](areas/load.md).

## The questions

A rack that is cut off, and disks that are slow by themselves, need separate machines, and [the earlier figures](4023-where-scale-stands.md) are of 24. With the changes to scheduling, placement, hedges, slow disks and codecs:

1. What is goodput in the mix of phones there, and what do look-up, placement and commit take?
2. Do 99% stay on time at 80% of it, through a viral object, two slow disks with a crash, and a lost rack? Does the history keep the promises?

## The method

It is [the earlier one](4020-twenty-four-machines-beside-the-last-release.md#the-method), on Zen 4 cores whose hosts took 3% to 5%. It ran once, and no older build ran beside it.
The build had the work on speed up to 8814b26f9, with entries 6102, 6200, 6201 and 6500 as they stood before their review. It lacked 6104, 6304 and 6501.

## Goodput

**It is 8.3 a core, where the aim was 10.4.** The limit was 13.2, so that is 1.59 times the limit, as it was [before](4023-where-scale-stands.md). The next step was 8% higher, and 4.4% of it was refused. At most 8.8 a core were on time. [Every step](capacity/w-24/phones.md) is kept.

| A call at goodput, in ms | Typical | Before | Slowest 1% | Before |
|---|---|---|---|---|
| Look-up | 15 | 18 | 18 | 22 |
| Placement and shipping | 13 | 23 | 15 | 23 |
| Waiting for a core | 32 | 73 | 36 | 65 |
| Computing, with a sheet's tasks | 80 | 94 | 380 | 425 |
| Commit | 97 | 110 | 144 | 169 |
| **The whole** | **243** | **323** | **636** | **733** |

A call took 108 ms of CPU: 77 in its guest, 18 in the node and 13 in other programs. Half of the machines served after 23 s and all after 24, and they had drained 0.4 s after the load's end.

Look-up, placement and commit are 124 ms, where the aim was 40. A probe on four machines, at 80% of goodput, shows why.

| ms | Typical, by machine | One in ten takes |
|---|---|---|
| A TCP handshake, which is 2 when idle | 2.7 to 5.1 | 10 to 15 |
| Appending 16 KiB and syncing it, on the data's loop device | 1.8 to 3.8 | 6.5 to 8.8 |
| The same on the disk beneath | 0.6 to 1.0 | 0.9 to 2.1 |

So the [seven round trips and two syncs in series](6103-what-is-left-of-the-waits-between-nodes.md) take about 35 ms there when each is typical and nothing queues, and few calls meet no slow one.

## The bad day, at 80% of goodput

[Every window](capacity/w-24/day.md) is kept. Nodes were killed at seconds 20, 80 and 140.

| Event | On time, in windows of 10 s | Before |
|---|---|---|
| The first 10 s, while the clients are new processes | 95.5% | 68% |
| A crash alone | 99.91% at least | 99.1% |
| A viral object, with a crash | 99.92% at least. Its own calls had 95% in their first 5 s, and then 99.99% | 95.5% |
| Two slow disks, from second 123 | **96.9% and 98.7%** | 95.3% to 98.7% |
| The same with a crash | **95.7% to 96.5%** | 68.5% to 88.3% |
| A lost rack, and twice the load | **Not measured** | |

**279 accepted calls timed out** beside the slow disks. That is [still open](6201-replicas-leave-a-slow-disk.md#on-24-machines).

**From second 185 the trial's own disks were full.** Each had 8 GiB, and the two trials had saved 440,000 outputs. So the rack and the flood measured nothing. Allow 300 KB of disk for each call.
It did show that full disks lose nothing: [the history](capacity/w-24/history.txt) kept every promise of safety, and its accepted calls ended within 26 s. It breaks ISOLATED, PROGRESS and RIGHT_RESULT by refusals and by five failures as `disk_full`, a fault of which its checker was not told.
It also showed a waste: guests went on taking half of the cores while every call was refused at its commit.
