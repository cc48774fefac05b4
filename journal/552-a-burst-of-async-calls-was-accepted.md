# A burst of async calls was accepted, and timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 481](481-calls-that-were-held-back-were-accepted.md) left it open. Of 120 async calls of 3 s to a function that is usually cheap, on three nodes that shared four cores, 17 succeeded, 89 were refused, and 14 were
accepted and timed out.

## Cause

An async call was accepted before it ran, unless its node was crowded already. So the first of a burst never met the rule that refuses a call that is held back.

## Fix

Once two calls of a flow are unfinished at a gateway, an async one starts before it is accepted, as one whose client waits does. A first try allowed four, and left six timeouts while other work had some of the cores.

## Test

`OneEntryTest.anAsyncSendInABurstRunsBeforeItIsAccepted` has the early start, and `InvocationAdmissionTest.noMoreOfABurstIsAcceptedUnseenThanCanEndThoughItsFunctionIsUsuallyCheap` has the bound. The second replaces
the test that was expected to fail, which took every admitted call to be accepted. A reviewer saw each fail with its half of the fix taken out. The burst now gave 18 successes, 102 refusals and no timeout.

## Cost

The reply to such a call can take 0.6 s longer, or 3 s on a crowded node, and may already hold the outcome. A gateway that has lately seen many resends still accepts first until it is crowded.

## What was tried against it

A second reader checked the replaced test. The old one did confuse admitted with accepted, and the new one keeps its bound of 14. But it counts only the calls that are accepted unseen,
and no one test shows that the rest of such a burst are refused or end in time. That rests on the run above.
