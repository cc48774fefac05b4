# Waiting for slow and stalled disks

> Decision, [store](areas/store.md). What else went wrong at slow or stalled disks? Calls were admitted with too little slack, downloads all crawled, and pulls gave up and ran again.

[Entry 99](99-a-disk-books-its-reads.md) left its figure short of the aim, and three kinds of load untried. All runs here use one corpus of 100 objects, from seed 7.

## Where the other bytes went

`bench overload --rows disks`, on six nodes of one core. The disks were busy for 97% to 100% of the time. Late results took 13% to 20% of their bytes. We did not
measure where the last fifth goes: the suspects are photos that two holders read at once, and pages that the benchmark evicts before they are used.

| Change | 6 racks, % on time | 3 racks |
|---|---|---|
| None | 58.6, 68.8 | 58 to 61, in entry 99 |
| A: an overloaded disk takes no read that is too large ever to be on time | 65.4 | 67.2 |
| A, and B: a pull counts its wait for a disk twice, so that the function goes to the holder | 66.5, 64.7 | 66.2 |
| C: 600 ms for reading, not 750, and a pull is judged by the disk that it will ask | 70.2 | 66.3, 62.2 |
| A, B and C | 75.6, 75.4, 72.8, 71.0 | 73.6, 73.4, 73.5 |

We removed A and B when they showed no gain, and had to put them back: they pay only together with C. B was never measured apart from A at 600 ms. Late results now take 6% to 10%.
The cost is that an overloaded disk serves only small objects to waiting callers. With one slow disk, 100% were on time.

## Floods that a disk could not refuse

Async calls at twice the capacity caused no election, and none failed or was late. Their gateways shed 93% of them.

Downloads caused no election either, but they all began, shared the disks evenly, and crawled. Each row is of 4,560 downloads, in `--rows downloads`.

| | Took over 12 s | MiB delivered within 12 s |
|---|---|---|
| Before | 1,690 | 174 |
| A download books 8 MiB, or waits and is refused | 262, 338 | 1,301, 1,028 |
| It has 500 ms for those, not 1 s, and pulls ask the holder with the shortest queue and are judged by it | 80, 76, 51, 119 | 2,226, 2,561, 2,526, 2,175 |

**That still misses the aim of none.** The late ones averaged 16 and 8 MiB in the last two runs. Letting large downloads wait only 1 s did not lower the count, and was dropped. A pull still
books nothing at its holder. And the flood shuts out cold calls: 97% of the thumbnails beside it were refused, as they were before.

## Parked continuations

`bench parked --warm-up 30`, in the reference lab on a busy host. Each row adds to the last.

| Step | Parked | Failed | What was seen |
|---|---|---|---|
| Before | 11,900 | 44 | A pull gave up after 6 s, so 11,000 attempts were run again, and the third attempts came too late |
| A pull waits while a holder's disk is stalled | 8,740 and 9,640 | 0 and 0 | Every refusal in the second run was for memory: each waiting read held a buffer, which cannot be spilled |
| It waits for one byte before it takes its buffer | 19,200 | 322 | Nothing was refused, and the backlog took 9 s to drain. Holders do not serve pulls oldest first |
| At most 400 such reads wait for each core | 9,700 | 0 | The bound itself held the count down |
| At most 500 | 12,200 | **5** | The host's load was over 60 on 32 cores. One lagging home gave up after 18 s, 3 s after the disks had returned, on attempts that were still running |

**No run has had both 10,000 parked and no failure.** The bound stands for CPU time, and assumes cheap functions. A stall of 15 s behind heavy ones would still fail some.

With a third of the cores, twelve nodes on eight, **accepted calls still fail**: 316 before, 13 after the first step, and 15 with the bound at 400.
