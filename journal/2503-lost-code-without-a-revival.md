# Code that was lost without a revival could not be deployed again

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of the operator's tools. A lone node's further disk was replaced. Deploying its functions again answered 200, and half of them still failed every call.

**Cause.** [2286](2286-lost-code-could-not-be-deployed-again.md) had a deployment read the known copies only in shards that had been revived, to spare the others that cost. That mended one way to lose a file.

**Fix.** The condition is gone.

**Test.** `LostCodeTest`, which fails without the fix.

**Cost.** Deploying known code reads each of its copies once. If one's shard is down, that takes up to 8 s and causes a needless second save.
