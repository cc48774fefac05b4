# Accepted calls kept each other from memory (partly mended)

> Bug, [load](areas/load.md).

**Found by** an outside test of overload, and left open by [entry 2580](2580-calls-short-of-memory-were-accepted.md).

**How it showed.** That entry's load fails only now and then. This one always did: two async calls of each of 15 functions, so that all are accepted, on a node of 1 GiB. Each needs 100 MiB, for its heap or for its tasks' results.
One after another they take a few seconds.

**Cause.** Each took a part of what it needed. What an eviction freed went to whichever asked next. An eviction hit only the youngest, which was often a retry that had just begun and held almost nothing.

**Fix.** Each row has the changes above it, and is one run of four such bursts.

| | Succeeded, of 120 | The slowest burst |
|---|---|---|
| Before | 8 | Timed out |
| Calls that have lacked memory get it the oldest first, and keep their place between two requests (`MemoryPrecedence`) | 72 | Timed out |
| What modules and clients take of the budget counts as memory that will not come free | 82, which may be chance | Timed out |
| **A deadlock evicts enough for the oldest call to double** | **120** | **10 s** |

**Still open.** Admission does not forecast memory. A burst that is accepted before it grows, and would take over 22 s even in turn, still times out.

**Tests.** `GuestMemoryPoolTest.aDeadlockOfAcceptedCallsEvictsEnoughForTheOldestToDoubleWhateverElseTheBudgetPaysFor` and `aCallThatLacksMemoryKeepsItsPlaceBetweenTwoRequestsButNotForEver`.

**Cost.** A deadlock may evict more calls than it had to. A call that has lacked memory can wait behind an older one although its own request would fit.
