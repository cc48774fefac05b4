# Where scale stands: 8.1 to 8.6 a core, and a bad day that is missed

> Decision, [load](areas/load.md).

This is the second visit to 24 machines, with [the first one's questions and method](4020-twenty-four-machines-beside-the-last-release.md). It ran fcc7dbaf4 with [the handshakes' threads](4022-a-node-that-starts-among-thousands.md), so without workflows and origins.
These were other machines, on Zen 4 cores, and their hosts were busier: they took 3% to 17%, changing by the minute. The order was a37c69a0, the new code, and then each once more.

## The questions

| Question | To reach | Measured | First visit, at 5920e76a |
|---|---|---|---|
| Goodput for each core in the mix of phones | 8.3 | [**8.55**](capacity/s-24/phones.md), and then [**8.1**](capacity/s-24/phones2.md). Both are 63% of the limit, and 67% was not on time | 8.8, or 60% |
| The same at a37c69a0 | | [6.9](capacity/s-24/old-phones.md), which was its last step before the overload. Then [no step held](capacity/s-24/old-phones2.md), while the hosts took 12% to 17% | 6.8 |
| In the real mix | | [8.0](capacity/s-24/real.md), and [5.3](capacity/s-24/old-real.md) at a37c69a0 | 8.9 |
| With masters: phones, and the real mix | | [11.9](capacity/s-24/phones-masters.md) and [8.3](capacity/s-24/real-masters.md). a37c69a0 cannot have them without reuse | 12.5 and 9.7 |
| At 80% of goodput, in [each 10 s](capacity/s-24/day.md): a crash | 99% | 99.1% to 100% | 99.88% at least |
| A viral object, with a crash | 99% | **95.5% and 98.98%,** and else 99.3% at least | **97.4%** once |
| Two slow disks | 99% | **95.3% to 98.7%** | **97.4%, 98.1%** |
| The same with a crash | 99% | **68.5% to 88.3%** | **89.8% to 92.5%** |
| A lost rack, after its first window | 99% | **89.5% to 96.7%** for 40 s | **97.6%,** and then 99.89% |
| Twice the load, over goodput | 0.9 | 0.91 in all, but **0.82** in the first window, and then 0.95 | 0.94, and **0.89** |
| 600 nodes, under churn and after a restart of all | 99% | **Not measured.** `fleet_questions.sh` asks both, and has run only on four nodes | |

No answer was wrong, of 18,658 outputs that were read back. [The history](capacity/s-24/history.txt) lost nothing. It broke **ISOLATED while the rack was cut off,** with 97.8%. Its other two findings are those of the first visit: the overload's refusals, and a GET that was sent into the cut rack.
The day's first 20 s had 68% and 95% on time, while its clients were new processes and the hosts took 14%.

**The bad day was worse than at the first visit, and one run on other machines cannot say whether the code or the hosts did that.** Nor do the two visits show that the day's changes made a call cheaper: it cost 1.46 times its native time, from 1.50.

## Where the time goes, in the mix of phones

The limit is 74 ms of native CPU on 192 cores, or 2,604 calls a second. A million calls take **610 s where the hardware needs 384: 1.59 times.**

| Seconds from the beginning | Half of the machines | 90% | Last |
|---|---|---|---|
| Serving | 23 | 24 | 25 |
| 5 GiB stored | 38 | 40 | 40 |
| Warm, from the load's start | 30 | 40 | 55 |
| Drained, from its end | 0.4 | 0.4 | 0.5 |

| A call at goodput, in ms | Typical | Slowest 1% |
|---|---|---|
| Look-up | 18 | 22 |
| Placement and shipping | 23 | 23 |
| Waiting for a core | 73 | 65 |
| Disk, or pulling | 4 | 27 |
| Computing, with a sheet's tasks | 94 | **425** |
| Commit | **110** | 169 |
| **The whole** | **323** | **733** |

Guests had 65% of the cores' time, the node and its kernel 18%, the machines' tunnel and other programs 9%, and the hosts 4%. 4.7% was idle, and the disks had a request for 24% of the time.
The last were last for more work and a slower machine: 82% of the slowest were HEICs and sheets, and 27% were on the machine whose host took 21%.

## What stands in the way

| Miss | The measurement |
|---|---|
| Goodput | The machines are busy. A call takes 107 ms: 80 in its guest, 17 in the node and 10 in the tunnel. With no node at all they would reach 10.1 a core |
| A viral object | Of 8,613 refusals, **8,478 were one gateway's, which had just returned from a crash,** while 9% of the cores were idle. At the first visit one gateway made them all. A refusal is quick, so the balancer sends that gateway more |
| A lost rack | The 20 machines that are left carry 96% of their goodput. Again **one gateway made 1,969 of 2,470 refusals.** It had just found itself slow to confirm writes. The slowest calls are those that clients sent into the rack |
| Slow disks | [50 operations a second are less than one shard needs](4021-sparing-a-slow-disk-gained-nothing.md). During the crash, 3,000 attempts stopped since a shard with one quick holder could not confirm a read, and calls were refused as overload after that |
| State for each peer | [Sockets and replicas' idle cost still grow](4022-a-node-that-starts-among-thousands.md#what-stands-in-the-way) |

So the next step is the one that [240 machines](3801-where-the-time-goes-on-240-machines.md#what-stands-in-the-way-of-twice-the-limit) asked for: a gateway that is slower than its peers should pass calls on, or fail its health check, and not refuse them.

The rule that a node which is slow to confirm writes gives up its leads was applied six times in the bad day. Its gain was not measured by itself.
