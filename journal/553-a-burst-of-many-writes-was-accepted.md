# A burst of unexpectedly many writes was accepted, and timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 481](481-calls-that-were-held-back-were-accepted.md) left it open. Of 600 calls with 100 appends each, to a function that usually appends once, 513 were accepted. All of those timed out.

## Cause

A call is accepted with its first write, and a gateway learnt of the others only when it ended. The whole burst was in by then.

## Fix

A gateway begins only ten new calls of a flow, plus two for each that has lately ended. The rest wait before admission (`BurstGate`). Cheap calls open it within a few rounds. After 0.7 s the gateway asks the home of the
first. If that has written four times and has not ended, the function is taken to write 100 times, and the bound of [journal 336](336-a-flood-of-many-writes-all-timed-out.md) refuses the rest.
Otherwise they go on as before, since calls that are only stuck at a shard must not get others refused.

**Still open:** calls that have made fewer writes by then, because they read or compute first, or because each write takes very long. They look just like calls that are slow and write once, until they write.
Refusing on that look would refuse calls of a function whenever ten of them are stuck, and waiting longer would make those late. Both break the promise that a fault disturbs no other call.

## Test

`InvocationAdmissionTest.aBurstOfCallsThatTurnOutToWriteOftenIsRefusedThoughItsFunctionUsuallyWritesLittle`, and the case after it for the other side. They use the new class, so they cannot run without the fix.
The burst now gave 48 successes, 552 refusals and no timeout, when a call alone took 2.3 s. While other work shared the cores and a call alone took 5 s, as in the first run, 95 were accepted and all timed out.
`aBurstOfCallsThatWriteOftenIsRefusedHoweverLateTheyBegin` is expected to fail.

## Cost

A call in a sudden burst can wait 0.9 s before it starts. 300 calls of one append took 2.2 s both with and without the fix. A burst of a function that writes a few times, slowly, is refused beyond ten for each gateway until those end.

## What was tried against it

A second reader saw its test fail with the gate taken out, and found by reading that a send which is never forgotten stops counting after 10 s, and that a wrong guess fades as calls end.
