# A healthy home's outcome was refused while the catalog was out of reach

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 70](70-a-catalog-with-read-leases.md) admitted that a node refuses calls and keys when it reaches neither the map's group nor a third of the shards. That included the resend of an
invocation that had ended at a healthy home, which is how a client usually asks for its outcome.

## Cause

A gateway resolved the function's name first, and gave up if it could not. A resend needs no function.

## Fix

It now asks the id's home, as it did for a function that had been deleted, and refuses only if there is no such invocation.

**Keys and new calls are still refused, and that is open.** Take a node that reaches only a few shards. In one history the rest is dead. In the other it is cut off, and has
confirmed the key's revocation or a new version of the function. The node sees the same in both, so serving in the first would let in a revoked key, or run replaced code, in the
second. Only a change that waits for every shard would avoid that, and then one dead shard would block every revocation. We did not build that.

## Test

`ResendsWithoutTheCatalogTest.aResendIsToldItsOutcome`, which was refused without the fix. The open part is `CatalogTest.aKeyGoesOnWorkingAtANodeThatReachesOnlyAFewShards`, which is expected to fail.
Both run in one process.

## Cost

Such a refusal costs one look-up at the id's home.

## What was tried against it

By reading: a resend is told only of a record with its own function and arguments, and a refusal proposes nothing. We also looked for a way to serve keys and new calls. Any two of these
exclude the third: a revocation or a deployment that returns while one shard is down, that holds everywhere once it has returned, and a node that serves with only that shard. Right answers come first.
