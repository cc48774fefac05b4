# A spilled heap stayed drawn, and its own tasks waited for it

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of forks, with no fault. On a node of 1 GiB, a function filled 120 MiB, wrote 25 small objects and forked. It timed out.

**Cause.** `GuestMemoryLease` gave back only whole leases, newest first. When the heap was spilled, the small leases for the writes went back first. What was left to return was then less than the heap's one lease, which stayed drawn.

**Fix.** The last lease goes back in part, so a release frees all that it is asked to.

**Test.** `GuestMemoryPoolTest.aHeapComesFreeThoughSmallerLeasesWereDrawnAfterIt`.

**Cost.** A run that shrinks and grows again has no leftover to draw on, and asks the pool.
