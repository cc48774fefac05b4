# After a restore, a revival gave out lost versions again

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. A cluster was revived, backed up, and restored into a new one. When that was revived too, 24 of 24 keys got the numbers of their lost writes.

**Cause.** A restored key [begins above its old numbers](2417-a-restore-gave-ids-out-again.md), which after a revival lie in a later epoch than the new cluster's. Its own revival then had nothing to jump over.

**Fix.** A number that would be beyond 2³⁹ is folded into the range from 2³⁸ to 2³⁹. That is within the first epoch, and far from what a cluster gives out by itself.

| Other option | Why not |
|---|---|
| Rely on [the clock](2553-the-clock-orders-revivals-that-share-nothing.md) | It takes 14 minutes to pass such a key, and days if the old cluster was revived twice |
| Have the next revival begin above the highest number | Each copy would have to report it, and the copy that is left may not have seen it |
| Let a key jump from its own number | The audit and the collector of orphans tell a version's epoch by its number |

**Test.** `RestoredNumbersTest`.

**Cost.** Such a key has lower versions than it had in the old cluster, and room for 4×10¹¹ more.
