# A call that was held up for long could be accepted without its code

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 72](72-code-is-collected-by-asking-the-homes.md) admitted it. In a test, the command that accepts a call is held up while its function is deleted and the
collector waits out its 30 s. The code goes, and the call is then accepted.

## Cause

Only the gateway's clock keeps a late call out, and it is read before the command is sent. Home does not know what has been collected.

## Fix

Before a home answers the collector, it commits a fence, which makes every earlier stamp stale. So a command that is still on its way is denied. Its gateway proposes it
again only if the send is under 10 s old, and such a send resolved its function after the module's last name had gone. Rounds that wait for the same modules share one fence.

## Test

`CodeCollectorTest.aCallWhoseAcceptanceIsHeldUpIsRefusedOrKeepsItsCode`, which failed before. Its collector now asks the real home.
`aCallOfAnotherFunctionThatMeetsTheFenceIsStillAccepted` has the other side.

## Cost

A collection takes one entry in each home's log, and each gateway's next call to each home takes one more. A home that cannot commit holds up collection. `Stamp`, `Counters` and `Command` changed.

## What was tried against it

A second reader found that every round committed its fence again, so each home wrote an entry every 5 s for as long as a deleted function's invocation was unfinished or a later shard was down. A home's answer now names its last
fence, and only a new one is committed. `CodeCollectorTest.roundsThatWaitForTheSameModuleWriteNothingToAHomesLog` fails without that. By reading, no valid call is refused for good: a denial carries the new stamp, a split keeps the count,
and a fence may use a full disk's reserve. Nothing is collected while a shard is down, as before.
