# Object reads wait in the node, and not at the disk

> Decision, [store](areas/store.md). Why did slow disks take consensus down? The kernel's reading ahead filled the disk's queue. Now reads wait in the node.

## The problem

Twelve nodes of 2 cores, on separate virtual machines, served 200 calls a second. Each call read a cold object of 7 MiB and wrote a
checksum. Then every disk was capped at 10 MiB/s, which is a twelfth of what that load needs. Leaders were lost, and invocations had no outcome
after 30 s, with every node up.

## The wrong guess

We believed that syncs queued behind object reads. A separate process synced a small file on each disk once a second, and its median was
**1 ms** throughout, since this cap treats reads and writes apart. But the kernel's count of requests at the disk often stood at 120 or more
of its 128 slots, and then a sync took up to 2.6 s. With every slot taken, whoever asks the disk for anything waits for a slot, and any
other read waits behind all the rest.

Only 16 threads ever waited for the disk, each for 256 KiB, so they could not have filled it. The kernel's reading ahead did. A virtual
thread first tries a read with `RWF_NOWAIT`, to spare its carrier. That call does not wait for the missing pages, but it does ask the disk
for them, and for megabytes beyond. So each of a node's 200 waiting attempts had its reads at the disk, outside the limit of 16.
We did not catch a carrier waiting for a slot, but it is the likely reason why some nodes did not even answer `/metrics` in 3 s.

## The mending

`ReadConcurrencyLimit` stands before those 16 threads. A disk is congested once a read has been at it for 100 ms, or while reads wait for
a thread. Readers then turn reading ahead off, and ask what is cached with `mincore`, which fetches nothing. The number of reads at the
disk follows their latency, as a congestion window does.

Turning reading ahead off for good would be simpler, but a lone reader on a sound disk would lose the overlap of its computing with the disk. Relying
on `DiskPace` was not enough: its threshold of 25 ms is just what 256 KiB takes at 10 MiB/s, and reads that insist go round it.

| 200 calls a second | Before, one run | After, capped under load | After, capped before the load |
|---|---|---|---|
| Seconds of load under the cap | about 70 | about 57 | 40 |
| Leaders, of 49, at the lowest | 25 | 49 | 49 |
| Requests at one node's disk | up to 128 | 11 at first, then 3 at most | not recorded |
| No outcome and no refusal within 30 s | 1,328 | 0 | 0 |
| `unknown` | 385 | 0 | 0 |
| Refused | 9,176 | 0 | 0 |
| Failed as `timed_out` | 3,201 | 11,394 | 8,030 |
| Succeeded, after the first 10 s under the cap | under 1 a second | none | 1 in all |

Before the cap, every call succeeded with both builds. The rule that waiting reads also count as congestion was added after these runs,
for a burst that arrives within the first 100 ms. `StalledDiskTest` checks the bytes at the disk against a real kernel.

## What is left

The first promise holds, but the disks' work is wasted: they could finish 17 calls a second, and finish none. Admission does not see
disks, so everything is accepted, and 300 attempts on each node share its disk evenly until all have timed out. Before, the node's own
collapse made it refuse most calls. The limit's queue is the signal that admission needs, and serving the oldest invocation
first would turn the bytes into results. `DiskPace` could then be derived from the same queue.
