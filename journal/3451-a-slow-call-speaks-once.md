# A slow call speaks once, and the gateway still proposes

> Decision, [invocations](areas/invocations.md).

**This is in the product since [entry 3650](3650-holders-remember-an-early-run.md).** It was first taken out again with [entry 3450](3450-a-crash-is-reported-afterwards.md#why-it-was-taken-out). Commits 5e572a95, 5b2f5285 and b55ae477 have it.
With the logged note back and commits of 2 s, an attempt starts up to 4 s late, and its gateway took a queueing one for silent and accepted it. One simulated call in 1,200 then failed, where the test allows none.
The likely mend is one word from an attempt when it is first held back. The late outcomes that are described below were not caused by this design, and are back too.

## The problem

A call that ran for more than 375 ms had itself accepted in a log entry of its own, and then sent heartbeats to three holders. One that was held back renewed a deferral at its gateway five times a second.
Calls are slow when nodes are full, so the protocol cost most just then. `PendingSubmission` had five flags and seven timeouts to follow those reports, and the simulator had its own copy of the gateway's waiting.

## The design

The early acceptance did two jobs. It made the call durable, which a client that waits cannot tell. And it ended the time in which the call gives way to others. Only the second is needed early, and the attempt's node can decide it alone.
So an attempt is provisional, admitted or accepted (`EarlyStart`), and says nothing until it commits or is 3 s old. A send is open, proposed or withdrawn, and leaves the first state once. Its times derive from the 5 s in which it must be proposed.

I first meant to have no admitted state, and to refuse whatever is held back at 3 s. That would refuse a call that has computed for seconds because a burst came after it.

## What it gains

A routed call that computes for 0.9 s, twice a second on four nodes that shared four busy cores. The clusters took turns, for three windows of 10 to 16 calls. One of the entries that are gone is [the early run's](3450-a-crash-is-reported-afterwards.md).

| For each call | a37c69a0 | Now |
|---|---|---|
| Log entries | 3.0, 2.9, 3.0 | 0.9, 2.1, 1.0 |
| Proposals sent to another node | 2.6, 1.7, 2.6 | 0.8, 0.7, 0.7 |
| Heartbeats of attempts | 2.2, 1.9, 1.8 | 0.2, 0, 0 |

I did not trace the second window's further entries, which had no proposals and so were the shards' own. One call of the first window got 429 within 1.2 s, which is before an attempt can ask to be refused.
The gain in CPU was below the noise of so few calls, and overload was not measured.

## The result does not go straight home

The plan was to let the holder propose, as in [entry 1784](1784-a-result-goes-straight-home.md). I did not build it again, for these reasons, which are counted and not measured.

- It saves no request. The claim becomes the announcement of the outcome, and only the claim's reply goes. The answer takes three hops either way. A profile put the gain at 0.4 ms, of about 20.
- An attempt can have copies: a hedge, or a continuation whose receipt was lost. The word of one copy cannot refuse the send while another may commit. So either the claim stays for those, or each refusal is a fence in home's log.
  That is an entry just when the cluster is full, and is impossible while home is down.
- A holder cannot renew a stale stamp, since only the gateway's clock knows the send's age. That needs the claim too.

It would be a second way to accept beside the first. It is worth building if links between racks, and not CPU, come to limit calls with large inline outputs.

## What the simulator found

The real `Submitter` now runs in the workload `HELD_BACK`, which is also a storm. The changed schedules made two tests of slow commits fail, each by one late outcome. The old code had both faults, and its ten seeds had missed them.

| Late outcomes in 150 seeds, with commits of 5 s | Before | With the new schedules | With the fix |
|---|---|---|---|
| Calls that update three keys | 2 | 3 | 0 |
| Any functions | 16 | 10 | 0 |

A node measured 5 or 6 s for a command, and the last ones then took 10 s each, since a command that follows another waits for the whole entry in flight. Deciding a round and giving up now need time for twice the measured commands
(`leavesTimeToEndWith`). That changes nothing below 2.7 s a command. Commits that jump to 6 s are still late.

## The cost

- A slow call that is lost with its node runs again 4.5 s after it was sent, unless a hedge has covered it. It used to be 1.5 s after the loss. A quick call's time is unchanged.
- A call whose gateway dies in its first 3 s is gone, and its client resends it. A look-up gets 404 for that long.
- A gateway no longer hears that its attempt queues elsewhere. So it may hedge it, within the hedges' budget, and accepts it if the refusal is 1.5 s late and its own node is not crowded.

The new acceptance with the logged note restored is commit b13183f3, which was merged without its changes. With it, one call in 1,200 fails in `SlowCommitsSimulationTest`.
