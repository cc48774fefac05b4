# Nobody queues while holding a turn

> Decision, [invocations](areas/invocations.md).

## The problem

Under an outside check's ordinary load, 1.3% to 10% of accepted calls failed in each of ten runs on a very busy host, where 9bf91d57 lost none. The busiest log got only four calls a second.
On a quieter host one more run lost at most one, but refused 334 sends with 429, and 10 of 227 calls that needed no dead shard. Reading the code gave five causes.

- Turns were [taken in the order of names](1533-turns-in-order.md). A run held a quiet key through the whole queue of a busy one, so all busy keys became one lock.
- That hold was renewed for up to 15 s, even while the other key's leader was paused.
- A run that lost went to the back of the queue.
- A holder that was making progress lost its turn after a second, and then it or its successor ran in vain.
- Blind puts of several keys took no turn, so each loser planned, staged, aborted and dropped.

## The roofline

A turn spans the rest of the function, and then plan, stage, decide and apply. That is four log entries in a row, or three at home's key or a deciding one. One call alone took 50 ms on shared cores, which
allows 20 a second for a key. One entry for each call is the limit of any design in which a call builds on committed state, and only predictions, as in [the line of appends](1532-appends-share-a-turn.md), do better.

## The options

| Option | Verdict |
|---|---|
| Predict the numbers of every told write, and chain the commits | Perhaps twice the rate. But one stuck call undoes all behind it, and the failures came in faults. Not built |
| Resume from the effect that conflicted | It saves computing, which was not what was short. Not built |
| Let blind puts share a key | Two keys could apply two rounds in different orders, so it needs a timestamp that all shards agree on. Not built |
| **Serve the oldest invocation first, and let a holder wait only if it is next** | Chosen. It is wait-die, except that the younger only gives its turns back, and runs again only if a key has changed |

A place is then a function of the invocation, so a waiter can simply ask again every 250 ms. That replaced the renewing threads, the cancelling of waits, the passing over of dead waiters, and the carrying of a wait across
an election. The answer has the expected wait, which replaced each node's guess at the queue's pace. The simulator now runs the real queue.

## What failed

- **The first forecast accepted a whole flood:** 486 calls failed in `OverloadTest`. It counted only those who were at the leader just then, and it timed turns that were merely given back. It now remembers waiters
  for 2 s, and times versions. Six runs then accepted 20 to 32 calls, where it was 7 to 12, and none failed.
- **A call that met the row of a dead home was accepted,** and run every 1.5 s until it timed out. Two of 454 failed so. It is now refused, like a call to any shard that is down.
- **A fixed lease.** Of about 5,900 calls in simulated outages, 8 took over 5 s with a lease of 1 s, 5 with 0.4 s, and 1 with 3 s. But each holder that is stuck at a paused shard would then cost its keys 3 s. With 1 s that each effect renews, it is 2.
  Most of the late ones were sent in the last second of an outage, and met all that had waited for its end. That is still a known issue, since one late call in a run of under a hundred breaks its limit.

## Result

Calls a second, from 16 callers on three nodes that shared four cores. The two versions' runs overlapped only in part, so compare each row with the first two, which have no contention.
By that measure **only the blind puts got faster,** and the longest waits fell. In four runs from cold, 64 callers of one log made 63, 112, 116 and 133 calls a second, and 78, 130, 142 and 82 at 9bf91d57.

| | Before | After | After, in a later run |
|---|---|---|---|
| Keys of their own, 12 callers | 31 | 70 | 54 |
| One caller | 14 | 20 | 14 |
| Told appends to the same 3 keys, in any order | 10, and 2.9 s at most | 14, and 1.3 s | 9, and 2.3 s |
| Swaps of 3 of 7 keys | 11, and 4.0 s | 15, and 2.5 s | 14, and 2.6 s |
| Blind puts of the same 4 keys | 5, and 9.0 s | 23, and 0.9 s | 21, and 1.1 s |
| A put and a told append to one log, 64 callers | 106 | 146 | 167 |

The outside check **still finds more than 0.1% failing.** These runs shared their four cores with a whole test suite, at a load average of about 200. No answer was wrong, and no call that needed no dead shard was late.

| Faults | Failed, of the calls whose shards kept a majority | Cores busy |
|---|---|---|
| Pauses | 3 of 403 | 95% |
| Kills | 26 of 1,420 | 98% |
| Kills, once one late call holds back its function, and the forecast counts the wait of the queue's head | 7 of 1,551 | 98% |
| Mixed, with the same | 13 of 823 | 94% |

Those of the last run that were traced had been sent in the first five seconds of the load, when a commit took about two seconds, which is longer than a lease. What has not been tried:
a lease that follows the key's pace, and passing over a waiter that is too old to finish.

## Four outputs in nine entries

A run that only replaces keys now takes the turn of the least. If none is at home, that key's write decides the round, which saves two of eleven entries. Without the turn this would be a bad trade: for the seconds
before a breaker opens, calls would stage rows whose deciding shard is dead. For the same reason other rounds are still decided at home.
