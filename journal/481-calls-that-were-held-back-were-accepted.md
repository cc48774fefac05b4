# Calls that were held back were accepted, and timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 334](334-a-burst-of-long-calls-all-timed-out.md) left it open. Of 120 calls of 3 s to a function that is usually cheap, 12 succeeded, 36 were refused, and 72 were accepted and timed out.

## Cause

A call was accepted about half a second after it arrived, even if its node knew by then that it was held back behind others and had not started.

## Fix

While a function's overlong turns, or its waits for memory, fill a node, only those of its calls that the cores can carry are accepted. Each other one tells its gateway to wait, and the
gateway also looks at its own node. One that is still held back after 3 s is refused with 429. It has only read, so that is safe. Async sends of such a function start early too.

A first try deferred only the turns in the queue of those held back. It left up to 33 timeouts, probably because other calls were not in that queue when their acceptance fell due.

That left [async calls](552-a-burst-of-async-calls-was-accepted.md), and calls whose [writes are unexpectedly many](553-a-burst-of-many-writes-was-accepted.md).

## Test

`SendTest.aSendWhoseAttemptIsHeldBackForSecondsIsRefusedAndNeverAccepted` and the case after it, and two assertions in `WorkerPoolTest`. A reviewer saw the first fail without the deferral and without its end, and `WorkerPoolTest` without the pool's report of crowding. The second case passes without the fix, since it guards against
refusing too much, and fails if nothing is ever deferred. None of them covered the
round of reports that joins the two, so `WorkerPoolTest.anEarlyAttemptThatIsHeldBackTellsItsGatewaySo` does, and fails without it. `CrowdedGatewayTest` has the gateway's two looks at its own node, and fails without either.
The first reproduction now gave 12 successes, 108 refusals and no timeout, three times in a row, with three nodes on four cores.

## Cost

Such a refusal takes 3 s, and a burst that needs more than that is refused though it might have ended in time: the cores had the time for over 20 of those calls. `FirstStep`, `Blocked` and `Acceptance` have a new field.

## What was tried against it

A second reader looked every refused id of several bursts up afterwards, and none had a record. It refused more than it had to, which is [journal 554](554-calls-that-would-soon-have-started-were-refused.md).
