# A viral object at full size

> Decision, [load](areas/load.md). What breaks at 6,000 calls a second for one object? One key's leader, followers that give up together, and copies that never finish.

## The problem

Copies, shared work and `bench viral` existed, but had never met 6,000 calls a second. The first run in the reference lab,
on a quiet machine, at "invocation: keep sharing work when a leader is abandoned...":

| Row | Saturated | Offered 6,000 a second |
|---|---|---|
| `identical` | 2,356/s | 0.04% on time, and nothing on time after the fifth second. 10,859 invocations were given up in the run as a whole |
| `ranges` | 423/s | 0.2% on time. Reads timed out for want of a copy |

No answer was wrong. There was no one cause, and smaller labs showed the others one by one.

## One key, 6,000 writes

Every write was its own message to one leader, whose node was busy for 92 s of 96 while the others were for 60. Its queue
grew longer than the 2.5 s that a sender waits, so what it committed had been given up on, and was sent again.

Bounding that queue would only turn the waiters into a storm of retries. So they wait at their own nodes, which keep one
proposal under way for a key (`SharedTrips`), and one look-up (`SharedLookUps`). Neither uses a timer, so a lone caller loses
nothing. An entry's commands also share their reads and writes of RocksDB (`PendingWrites`).

## Followers that gave up together

A leader that was cancelled reported that its work could not be shared, and followers ran alone after 8 s of waiting. Either
set hundreds of thumbnails running at once, and second attempts never shared at all. On five starved nodes, 246 calls failed.

A follower now also takes any run that began after it arrived, with no look-up, so that an object which keeps changing
cannot starve it. The first version of that rule had a hole, which a review found: runs were numbered for each request,
and that count could be forgotten while its prefix was kept, which then passed for new. They are numbered for each node.

## Copies that never finished

[Filling a copy as it is read](18-copies-fill-as-they-are-read.md) was chosen by argument, and is wrong for a surge.

- Random ranges start every chunk at once, and each then outlasts its patience.
- Shipped continuations go ahead of bulk, and filled the links that the copy needed.
- Every node fetched from the same holder, which was chosen by the file's nonce to spare page caches.

A viral file is now copied whole and in order, from the holder that its tracker names, and functions wait for it once
shipping them would take a tenth of the link. Six nodes on four cores, a 60 MiB object, one run each:

| | Offered | On time after 10 s |
|---|---|---|
| Filled in order, all from one holder, 100 Mbit/s | 164/s | 85.7% |
| From different holders, 125 Mbit/s | 250/s | 100% |

We also tried trusting a hot object's heat for 20 s in the price of a pull ("invocation: size a continuation only if it
might move..."). That only started the herd sooner, and went with "store, invocation: copy a viral object whole...".

The cache holds one such object, and the last one kept its place for as long as it was remembered to be hotter. Weighing
the last second's reads more was not enough: with three holders saturated most callers are refused, and never counted. In
the run below `ranges` climbed for 18 s. A file that twenty readers a second leave a node for now displaces any that is not
viral itself.

## Where it stands

`./driftwood bench viral --objects 100 --capacity 200 --warm-up 30 --probe 6 --measure 12`, one run on a quiet machine,
before that last change. 671,889 outputs were checked, none was wrong and no call failed.

| Row | Measured | Aim |
|---|---|---|
| `identical` | **57.6%** on time at 6,000/s. 99.3% at 3,734/s. Saturated, 4,038/s at 5.0 ms of CPU each | 99% |
| `ranges` | **51.5%** at 6,000/s, and 4,200 to 4,600/s on time in its last three seconds. The busiest node ran 18.9% | 99%, 25% |
| `crops` | 1.10 times the throughput of spread photos, and the rest refused | 0.8 |
| `beside` | **76, 84 and 87%** on time | 95% |
| `overwrite` | 0 stale or wrong of 78,946 | 0 |

`identical` is short of CPU: see [the next entry](51-what-a-small-invocation-costs.md). Both surges therefore saturate
every node, and ordinary calls wait with them. On-time `identical` results also fell below 2,500/s for five seconds in the
middle of the run, and we do not know why.

Making a surge pay more at the turnstile, to stop it at a lower lag, did not protect the others. With three times the fare,
in the same lab, 86 and 85% were on time beside the two surges. With five times, on four starved cores, 25% were against 15
and 32%, and the surges got less done. It was not kept.
