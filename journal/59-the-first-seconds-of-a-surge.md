# The first seconds of a surge

> Decision, [load](areas/load.md). Why were its first seconds still late? Every gateway computed the same thing again, and a bad forecast kept them refusing.

## The problem

[The first runs at full size](50-a-viral-object-at-full-size.md) missed 6,000 calls a second, and we blamed the CPU of
[a small invocation](51-what-a-small-invocation-costs.md). Its profile was still flat, and the largest part was the optimising
compiler, at a fifth. After 135 s of warm-up a call cost 3.1 ms in the reference lab, which is enough. Yet only 90% of identical
thumbnails were on time, and 78% of ranges. Both were lost at the start.

## Identical thumbnails

Of the identical calls at one node, one computes, and the rest wait to take over its state. Here those are the *leader* and its
*followers*, which have nothing to do with Raft's.

For two seconds only the holders' own clients were served, and for three more almost nobody. Logging on six small nodes showed
the gateways' leaders queueing at holders that were busy with their own followers, for up to 2.5 s. By then a thousand followers
wait at each gateway, and each took a sandbox the moment it was released.

| Change | The last gateway had its state after |
|---|---|
| Before | 1.7 and 2.6 s |
| Leaders go ahead of other work, and followers need no sandbox until their write is answered | 1.6 to 2.2 s |
| And a leader that reaches a holder takes the holder's own state | 0.2 to 1.0 s, and 4 s on cold nodes |

These are from a very busy host, and the last row had 330 calls a second where the others had 400. Going first did little,
because the kernel gave a guest's thread about a quarter of a saturated core. Not computing did the rest.

## Ranges

Copies were whole after 2.5 s, and gateways with no lag and no queue went on refusing for five more. A copy's end had been
forecast from its first chunks, which are the slowest, and a gateway refuses a flow for as long as it was last quoted. That quote
is now at most 1.3 s. On the six nodes 83% on time became 100%.

A short leg is also no longer sized unless it could move, which had been 2.4% of the CPU under saturation.

## Where it stands

`./driftwood bench viral --objects 60 --seed 7051 --capacity 200 --rows identical,ranges,beside --warm-up 135 --probe 6 --measure 10`,
one run each. The second also has other changes, to the JVM's options among them, and its host kept the cores waiting for a
tenth of the time. So the columns do not measure these changes alone.

| Row | Before | After | Aim |
|---|---|---|---|
| `identical`, on time at 6,000/s | 89.6%, at 3.5 ms of CPU each | 100%, at 2.4 ms | 99% |
| `ranges`, the same | 77.9% | **89.5%**, and 100% at 4,643/s | 99% |
| Ordinary traffic beside each | 91 and 96% | **90 and 62%** | 95% |

`ranges` took nine seconds to spread, and then stayed near 5,300 a second at about 4 ms each. The two compute nodes were half idle. Ordinary
traffic beside it got worse. The surge now reaches every node where some gateways used to refuse it, and the host was slower:
we have not told the two apart.

On the same host a flood of 30 s had 0.73 of the capacity on time in its worst ten seconds, which **misses** 0.8. Those are its first
ten: the queue that is allowed for a burst made three seconds' results late. 28 calls failed.

`bench parked` had 10,634 parked and no failure before. Afterwards it had 10,077 parked and 492 failures, and for 8 calls the client
had no outcome after 29.5 s. We did not find out whether those were pending, or only their replies were missing. Two later runs, one of them
with the last code, had 9,981 and 9,140 parked, no failure, and an outcome for every call.

With the last code, in one short run each: crops had 1.17 of the throughput of evenly spread photos, none of 85,574 results after an
overwrite was stale, and 97.3% were on time beside a slow disk.
