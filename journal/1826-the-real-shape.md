# The customer's real shape, on separate machines

> Decision, [testing](areas/testing.md).

## The questions

One machine of 32 cores holds four nodes of 8 cores. Each then has three quarters of all objects, so few reads are remote, and all share one disk. So it cannot answer these:

1. What is goodput for each core on 24 nodes of 8 cores, with TLS, from disk and behind uplinks, in both mixes, beside 9bf91d57?
2. Does 80% of that hold while nodes lose power, two disks turn slow, a photo goes viral and a rack is lost?

That takes 24 machines and two for clients. One small machine comes first, to see what the machines have installed and how fast their disks are.

## The set-up

24 virtual machines of 8 AMD EPYC cores, in 6 racks with 400 Mbit/s between each two, so 2 Gbit/s a rack. TLS was on everywhere, and `reuse` off. A short loop took 35 to 69 ms on them, and the host took a median 4% of their cores, and up to 26%.
Each mix had 30 copies of a corpus of 40 objects, about 8 GiB. A node's caches had 60 MiB, and 9bf91d57's objects were evicted from the page cache twice a second. 2% of outputs were read back.
Each rate ran once, for 20 s, after two minutes of warming in the reference mix. The versions ran in the order new, old, new, and not three times each.

## 1. Goodput

| The highest rate with 99% on time, and the next | Reference | For each core | Phones | For each core |
|---|---|---|---|---|
| 9bf91d57 | 1,700; 1,850: 61% | 8.9 | 460; 520: 96% | 2.4 |
| 663fc5b3 | 2,250, and then the disks were full | 11.7 | 1,200; 1,350: 97.7% | 6.3 |
| 2789be81 | 2,550; 2,700: 87% | 13.3 | 1,250; 1,400: 97.9%, and 1,550: 97.2% | 6.5 |

That is 1.50 and 2.7 times. The target of 8.3 a core is missed. The mix of phones is held back by its tail and not by its throughput: at 1,550 a second, or 8.1 a core, every call succeeded and the 99th percentile was 1,080 ms.
Its median was 600 ms, so calls queue for longer than their deadline leaves room for. *On time* is also stricter for the new code, whose native HEIC decoder is too quick to extend the second.
At 1,800 a second in the reference mix, 663fc5b3's nodes were 89% busy, and each read about 600 MB/s from its disk and 5 MB/s from others.

## 2. Faults, at 960 a second in the mix of phones

It lasted four minutes and not fifteen, had no viral photo, and **does not answer the question.**

| Event | On time, in windows of 10 s |
|---|---|
| A node loses power, and is back after 30 s | 98.5%, and then at least 99.6% |
| Two disks at 20 MiB/s and 50 operations a second, for 50 s | **94.9% to 97.8% throughout.** 0.1% timed out, and 1.3% were refused |
| A rack is cut off for 60 s | 95.0%, 92.8%, and then at least 99.6% for 30 s, until the disks were full |

A history of 2% of the calls had no loss and no wrong answer. Its checker named `disk_full`, the clients' silence from the rack that was cut off, and the shares that were late or failed.

## My mistakes

- The first run reported a tenth of its outputs as wrong. They were the contact sheets. I guessed that a sheet shows its photos' names, which it does not. The second corpus had overwritten the first one's lists, which had the same names.
- The disks filled twice. They have 8 GiB, and the mix of phones writes about 18 MB/s to each. A quarter of an hour needs a larger folder, or a rule that expires outputs.
  While nearly every call was refused, the nodes still used two thirds of their cores, which was not traced.
