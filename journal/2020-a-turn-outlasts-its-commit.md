# A turn outlasts its commit, and a call with rivals is accepted with it

> Decision, [invocations](areas/invocations.md).

## The problem

[Accepted calls still failed](1841-a-call-that-queues-for-a-key-is-not-accepted.md) on saturated cores. We traced every turn, acceptance and commit under an outside check's overload: seven nodes on four cores, eight times the load, and a kill.

- Of 64 failures, 60 had been accepted without a commit. Only 4 were among the 300 sends that were proposed with one.
- A log entry took half a second or more, and a turn 4 to 8 s, under a lease of 1 s. Each holder was spoilt by the one before it, and 119 rounds conflicted, where 513 were planned.
- A waiter left the queue between its requests, so a younger one could take the turn.
- After 5 s in a queue a run was thrown away, only to tell its home of the key. Running again took up to 7 s.
- A gateway that had seen many resends accepted every send first.

## What was tried

Each row is one run with a seed of its own, and has the changes above it. The changes within a row were not measured apart.

| | Failed, of accepted | Succeeded |
|---|---|---|
| Before, three runs | 67 of 470, 48 of 533, 64 of 442 | 396, 480, 373 |
| Acceptance awaits the commit once a function has a late call at a key. Long waits keep their run. Resends are looked up. Leases stretch from a lag of 10 ms, up to 6 times | 14 of 462 | 441 |
| **Leases stretch from 2 ms, up to 10 times, and the first waiter keeps its place** | 1 of 522 | 514 |
| The same under kills | 0 of 1,833 | 1,790 |
| The same under pauses | **2 of 567,** which is still over 0.1% | 668 |

The three that were left had been accepted in the load's first three seconds, two of them while they held a turn. So a holder whose client waits now awaits its commit too. That was not measured, and nor was `chaos`.

| Option | Verdict |
|---|---|
| Hold back the holders of a contested function | The oldest call gets the turn, so it would be refused just as it does. Not tried |
| Accept no call before its commit | An async reply would take seconds, and a long call would have to be refused. Not built |
| Renew leases by a timer | A dead holder would cost less, and one that is stuck at a silent shard more. Not built |

## Wrong guesses

- The wait for a thread says less than we thought. Its median was 23 ms while an entry took 30 times that, so the first stretch was far too small.
- `chaos --seed 10077` is mostly no case of contention. Most of its failures were `timed_out`, in four minutes in which cold nodes restarted one after another on four cores, and shards had no leader. That is not mended.
- `DeadShardTest` hung, and we blamed the late acceptance of an async holder. In fact the look-up of resends had stopped asking the circuit breaker, which is what makes it probe.

## What it costs

On saturated cores a dead or paused holder blocks its key for up to 10 s. An async call of a function that has rivals can take 4 s to be accepted.

## Calls that are late in an outage

In the simulator, the late calls of seeds 43, 72 and 113 were all sent within 1.2 s of a shard's return, as the known issue says. Its test now demands that cause. Serving them ahead of the calls that have waited would put new work before accepted work, so it stays.
