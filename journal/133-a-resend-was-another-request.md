# A client called a resend "refused" although it had run

> Bug, [clients](areas/clients.md).

## How it showed

A process that saved its id, crashed and sent the same call again got `idempotency_conflict`, which says that the call will never run.

## Cause

The cluster compares a request's bytes, and the clients wrote members in the order of iteration. `Map.of` and `Set.of` have another order in each JVM, and a JavaScript object has the order in which it was built.

## Fix

Both clients sort the members of objects at every depth, in arguments and in the options of rendition URLs. The Java client also sorts a set that has no order of its own.

## Test

`ClientLibrariesTest.aResendWithEqualArgumentsJoinsItsInvocationHoweverTheyWereBuilt` and `JsonTextTest`. Both were seen to fail without the fix.

## Cost

A call that an older client began may have other bytes, and then gets 409 from a newer one. Arguments that are given as JSON text are sent as they are.

## What was tried against it

A second reader tried values that a round trip through JSON changes, and found that the Node.js client now rounded raw numbers ([324](324-the-node-client-rounded-raw-numbers.md)).
