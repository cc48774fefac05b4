# Two holders remember an early run

> Decision, [invocations](areas/invocations.md).

## The problem

A named id had its early run noted in home's log, so that a function which kills its node could not do so for each resend. That was one of a routed call's two entries.
[Entry 3450](3450-a-crash-is-reported-afterwards.md) took the note out, loosened the bound, and was reverted. `Prefer: first-send` then spared the shipped clients. That header alone, added to a copy of `call_cost.py`,
on a quiet machine with six nodes at 33 calls a second each, after 70 s of warm-up, in three alternating runs:

| A routed call | a37c69a0 | With the header |
|---|---|---|
| CPU, ms | 20.3, 24.6, 24.6 | 18.8, 19.0, 17.5 |
| Median wait, ms | 13.7, 18.0, 17.7 | 11.6, 11.4, 11.0 |
| Requests | 15.9 | 9.2 |
| Entries | 2 | 1 |

curl, S3-style SDKs and triggers do not send it.

## The options

Only the last was built. The others were reasoned about.

| Option | Why, or why not |
|---|---|
| Two holders keep the note, and log it after 0.5 s | Each slow call and each refusal would pay the entry again, just when the cluster is full |
| All three holders keep it | A request more, and one dead holder sends every call back to the log |
| Two holders write it to a file, unsynced | No timers are needed, but a stalled disk stalls calls, and a sandbox that boots for each start loses it |
| Where two holders do not answer, accept first | It deletes the logged note, but a node that runs alone could then refuse no named id for what it meets |
| **Two holders keep it, and log it only when its send should have been decided** | A refusal takes no entry either |

The rule is in `EarlyRunCounter`. Three parts of it were missing from the first sketch, and `NotesInMemoryTest` or `WaitingSendsTest` fails without each.

- A victim that restarts at once, and the third holder, make a majority that knows nothing. So a holder counts only once it has held the shard for 12 s.
- The survivor must log the note, or a resend a minute later may not ask it.
- One run can kill both keepers, through a hedge, the tasks of a fork, or a continuation whose receipt was lost. The note is logged before each of those. No test covers the last.

## What it costs

- A round trip to two holders, and for a refusal three messages more.
- If the second keeper fails too, for another reason and within the 6 s, the id gets one more early run. That run is noted again.
- For 12 s after a cluster starts or a shard splits, and with a single holder, the note is logged as before.

## The acceptance of entries 3451 and 3452 is back

It had failed one call of 1,200 in `SlowCommitsSimulationTest`: a logged note took 4 s of the send's 5, so its gateway took a queueing attempt for a silent one. A note in memory does not wait for a disk.
So the special case of 602702b6 is gone.

I first left it at that. But where the note must still be logged, as with one holder, 51 of 6,000 queueing calls were accepted and failed on commits of 2 s, where the old code failed none. An attempt is now excused at most 1 s for its
note, so that it speaks before it passes for silent. None fails then, but 46 of 12,000 calls without rivals are refused. Having an attempt run for 0.4 s before it may ask for that changed nothing, and I did not find why.

Of 6,000 simulated calls with named ids, in 50 seeds, at 50059542 and with notes in memory:

| Load | Accepted, before and now | Failed | Later than 30 s |
|---|---|---|---|
| One shared key, commits of 2 s | 1,551, 1,837 | 0, 0 | 0, 0 |
| Two of three keys, 0.5 s | 1,977, 2,093 | 0, 0 | 0, 0 |
| The same at 0.2 s, each sent twice | 2,583, 2,669 | 0, 0 | 0, 0 |
| Own keys, 2 s | 6,000, 6,000 | 0, 0 | 0, 0 |
| Three own keys, 5 s | 1,000, 2,202 | 25, **1,085** | 1, 0 |
| Any functions, 5 s | 1,000, 2,490 | 5, **545** | 3, 0 |

With commits of 5 s the logged note refused every named id. Those now fare as unnamed ids do: more succeed, and many more are accepted and time out.
