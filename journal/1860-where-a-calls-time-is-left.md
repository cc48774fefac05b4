# Where the platform's time is left, and what does not help

> Decision, [testing](areas/testing.md).

## The profile

Four storage nodes had one core each, 3 MiB of cache and the optimising compiler, and were saturated with the reference mix on 40 objects. After three minutes a call cost 32 ms of guest CPU,
15 to 17 ms outside it, and 2 to 5 ms of compiling. The machine was busy, and one setting's figure moved by a tenth between windows of 8 s. So changes were switched on one running
cluster, and are given as **the platform's CPU over the guests'**, without the compilers, the collector and RocksDB's background work.

| ms a call | |
|---|---|
| Witnesses: 4.8 requests, their syncs and their share of the transport | 2.5 |
| The effect handler, with captures, ships and the preparing of the commit | 2.7 |
| Guests' threads outside `cpu_micros` | 2.0 |
| Applying an entry three times | 1.45 |
| The rest of the transport | 1.4 |
| **Ratis:** its log with three syncs 0.86, its appenders 0.45, its commit thread 0.14, and 0.4 on our threads | **1.85** |
| Parking and waking carriers | 0.9 |
| The disk's threads | 0.7 |
| HTTP and admission | 0.65 |
| The collector | 0.5 |

So **Ratis is about an eighth** of the platform's time, and half of its log's part is the kernel's writes and syncs, which any log would have. After [1861](1861-busy-cores-share-rounds.md) it was 10% of the samples outside guest code and the compilers.
One node of four cores, with no peers, spends 4.5 ms on the same call. The other 11 ms are the price of 13 requests and three copies.

## What gained nothing that could be measured

| Change | Result |
|---|---|
| `SCHED_BATCH` for the event loop, and then for all but guests, so that work runs in bursts | Switches fell from 173 to 161 and 135. The ratio was 0.49 and 0.48, against 0.46. Not kept |
| The event loop polls only every 4 ms | Switches 159 against 172. The ratio was 0.52 and 0.51, where later windows without it had 0.53 and 0.52. Not kept |
| The platform's threads are confined to one of a single node's four cores | 0.123 and 0.144, against 0.168 and 0.151, which is under 1 ms. With the guests kept off that core, 0.150 and 0.152. Not kept |
| Look-ups go to the leader, and not to a follower on the same node | 0.3 appends fewer and 0.85 queries more. 0.50 and 0.51, against 0.48 and 0.49. Not kept |
| Witnesses' replies and the terms of reads are handled on the event loop, and messages share their bytes instead of copying them | Ten switches fewer, and the same ratio. Kept, since they leave less code and less garbage. They were not timed apart |

I had expected bursts to keep the code warm. But at 20 calls a second a burst holds different kinds of message. As [1782](1782-one-thread-for-a-message.md) found, only work that is left out counts, and not the thread that does it.

## The collector

With 55 MiB alive in a heap of 185, G1 began to mark at every third collection, because its adaptive threshold leaves room for the whole young generation. With `-XX:-G1UseAdaptiveIHOP`, and the copies above gone,
its threads took 0.2 to 0.4 ms a call, where they had taken 0.5 to 0.7.

## Not built

- **One message for the testimonies of leader and follower.** It needs them to share witnesses, which they do only up to 19 nodes.
- **Only the follower asks its witnesses.** A leader that has rebooted would then have to ask the witnesses of a dead follower, and so to follow their changes.
