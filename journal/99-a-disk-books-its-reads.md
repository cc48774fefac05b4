# A disk books its reads, and refuses those that would be late

> Decision, [store](areas/store.md). How do overloaded disks still give results? A call books all of its reads at once, oldest first, or is refused.

## The problem

[Entry 74](74-reads-wait-in-the-node.md) kept the leaders under slow disks, but nothing was refused, and hundreds of attempts shared each disk
evenly until most had timed out. Two mechanisms judged the disk, by different rules: `DiskPace` and `ReadConcurrencyLimit`.

## The choice

One queue, `DiskScheduler`, with one signal, `DiskLoad`. [The reference](../docs/store.md#the-disk) has the rules. Three decisions shaped it.

| Question | Answer | Why not the alternative |
|---|---|---|
| Where is a call refused? | At its first cold read, while it still runs ahead of its acceptance | A gateway knows neither the object, nor its size, nor whether it is cached. Going by its own disk, it would refuse calls that go elsewhere |
| What is queued? | All that the leg is forecast to read | With one read in the queue for each attempt, its length says nothing of the work ahead, and two attempts take turns however they are ranked |
| How are reads at the disk limited? | By bytes: 30 ms at the measured rate | A congestion window needs a state, "congested", and six constants |

The kernel no longer reads ahead, so `Prefetcher` does. `Throttle` stays, since it enforces the operator's two rates, and so does `Patience`, which is an
upload's deadline and no part of pacing.

## What went wrong on the way

The figure is the share of the disks' bytes that became results on time, with every disk at 10 MiB/s. Each row adds to the last, and is one run of 12 or 30 s on a busy host
with four nodes.

| Step | Figure | What had been seen |
|---|---|---|
| Booking and refusing | 21% | Nothing failed any more, but the median wait was a second |
| Every read carries its invocation's age | 19% | A page that was evicted before it was used was read again from the back of the queue. Meanwhile the rest was evicted too |
| Reads of one invocation go by their position | 55% | A reader that needed its checksums again waited behind its own prefetches |
| An older reader promotes a shared read | 56% | It had waited at the place of a younger one. The gain is within the noise |
| The time for reading is 750 ms, not 850, and a slow disk drops copies that have left memory | 72% | The admitted calls were those that met a lucky estimate. And a cached copy counted as in memory wherever it was, so a worker read it past the queue |

The benchmark changed once among these, after the first row. It had left out any result that was *sent* within half a second of another's end for the same photo, and now goes by their ends.

## The figures

    ./driftwood bench overload --rows disk,disks,kill,restart --capacity 76 --storage 6 --compute 0 --racks 6 --cores 1 --memory 2g --objects 100 --warm-up 45

Each cell has a run on each of three quiet machines of eight cores. The runs before had the old admission, and searched for their capacity, which was 71 to 78.
Figures in bold miss their aim. Nothing here was run in the reference lab.

| | Aim | Before | While hedges went on under overload | The same in 3 racks | In the end |
|---|---|---|---|---|---|
| One disk at 5 MiB/s: % on time | 99.5 | **99.0**, 99.6, **98.2** | 100, 100, 100 | 100, 100, 100 | 100, **98.7**, 100 |
| Every disk at 10 MiB/s: elections | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Calls that failed or had no outcome | 0 | **2,595, 2,773, 3,014** | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| % of the disks' bytes that became results on time | 70 | **0.6, 0.7, 0.4** | **58, 58, 61** | **58, 60, 61** | **64, 67, 69** |
| Then a node is killed: % within 1 s, in the worst 10 s | 99 | **95.7**, 99.5, 100 | **84, 78, 90** | **98, 78, 98** | **78, 87**, 100 |

An earlier build without hedges gave 63%, 69% and 61% of the bytes, and 100%, 98.6% and 100% with one slow disk.

**The killed node's figure is worse than before, and we do not know why.** Losing one node of six leaves the rest at 96% of their goodput, so a few percent of CPU time decide it, and
this row follows one that has emptied the page cache. Alone, with a warm cache, 92%, 100% and 99.2% were answered within 3 s, against 96%, 100% and 100% with the new admission but without
this work. The suspects are the CPU time of hedges and of prefetching, and a disk that is taken for slow because its threads wait for a core.

It is not smaller than what it replaced. `DiskScheduler`, `Prefetcher`, `DiskLoad` and `HolderDisks` have 360 lines and 13 constants, against 179 and 10.

## What it costs, and what is left

- When a disk turns slow, it takes about 100 ms to find out, and two or three objects are accepted meanwhile. Their lateness takes some 3 s of the benchmark's 30.
- Under overload the small objects win, since they fit in the time that is left. A large one is admitted only by a disk with under 100 ms of queue.
- A pull is judged by the holders' last replies, and books nothing at their disks.
- Prefetches are not withdrawn when their attempt stops. Object requests are not refused for a busy disk.
- Writes are not scheduled at all.
