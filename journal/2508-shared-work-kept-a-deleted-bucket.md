# Shared work kept a deleted bucket's id

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core, with no fault. A function looked for an absent object in its output's bucket. That bucket was deleted and made again. Every later call failed with "the bucket does not exist".

**Cause.** Since [2206](2206-a-commit-landed-in-a-new-bucket.md) a run notes which bucket a name meant, and its followers inherit that. But a follower compared only keys, and an absent key looks the same in any bucket. Each use kept the prefix alive.

**Fix.** A follower compares all that it inherits, buckets included.

**Test.** `SharedPrefixTest.aRunIsSharedOnlyWhileItsBucketsAreTheSame`, which fails without the fix.

**Cost.** One look at the node's copy of the catalog for each bucket.
