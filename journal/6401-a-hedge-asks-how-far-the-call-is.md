# A hedge asks how far the call is

> Decision, [load](areas/load.md).

## The problem

On [240 machines](3801-where-the-time-goes-on-240-machines.md) 47% of the slowest calls ran twice. Any call without a verdict after 600 ms was hedged: one that was only heavy, and even one whose commit its own gateway was proposing.
The hedge could go to the very node that was slow, and the loser ran to its end. Near capacity, where a stuck call matters most, no hedge started, since it needed an idle core at the gateway, where it does not run.

## The choice

From 400 ms on, the gateway asks the attempt's node how much CPU time it has had, how much is left, and what it waits for. `HedgeRule` starts a rival if the first would be late and would take 1.5 times as long as a new one on a usual node, with the usual queue.
That last term replaces the idle core: where all calls queue, none is hedged. The budget of 2 ms for each call stays.

Each node remembers where attempts went from it. The question follows those moves, and so does the word to stop, which is sent once a hedged call has ended.

| Option | Why not |
|---|---|
| A time from the function's usual cost | A thumbnail costs 30 ms or 200, by a file that the gateway has yet to look up |
| A time from the forecast in the receipt | It cannot tell a call that outruns its forecast from one that is stuck |
| The attempt's node reports that it is behind | A node that is paused or starved says nothing |
| Stopping the loser at the winner's claim | It would save the commit's 100 ms. But that commit may meet a conflict, and a plan's outcome is not known yet |

**A hedge could get its call refused.** One that met a busy disk withdrew the send, whatever the first attempt was doing. Now the first of two attempts to give way only stops.

## The figures

In [the model](6400-placement-asks-beside-the-look-up.md#the-figures) of 240 nodes, with three seeds:

| Load | Calls that ran twice, %: old | New |
|---|---|---|
| 50% | 1.7 to 1.8 | 0.4 |
| 80% | 0.8 | 0.4 to 0.5 |
| 90% | 0.2 to 0.3 | 0.4 to 0.5 |

At 90% the new hedges by themselves take the late calls from 0.51% to 0.59% down to 0.33% to 0.48%, for about 0.7% of the cores and 4 ms on the typical call.
With the idle core still required they gained nothing: 0.50% were late, and 0.52% with no hedges. A first look at 300 ms saved 0.05% more at 90% and nothing at 80%, for a fifth to a half more hedges. Those were one seed each.

**A wrong guess:** that a wait for a core goes on for as long again as it has lasted. On four real nodes of one core, up to 5% of calls were hedged, and many of those were next in their queues. Some hedges also stayed at the gateway, behind their rivals.
Such a wait now counts for no more than the queue that is left, and a hedge leaves its rival's node if it can. The model's figures have the first of these changes. The real nodes' figures are from before both.

## What it costs

- A call that has not reached its commit after 400 ms costs a question, and at most ten in its first 3 s. A gateway that is refusing calls asks none.
- A call that waits for a look-up, an upload or its commit is never hedged, since a rival would need the same shard.
- A fork is hedged whole, and late. Running only its slow task again would be cheaper.

**Tests.** `HedgeRuleTest`, `AttemptLocatorTest`, `HedgedSendTest`, and `WaitingSendsTest.aHedgeThatMeetsABusyDiskDoesNotGetItsCallRefusedUnlessTheOtherAttemptGivesWayToo`.
