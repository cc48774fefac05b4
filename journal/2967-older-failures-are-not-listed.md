# Failures from before an upgrade are not listed

**Found by** an outside test of the operator's tools. **It is open.**

**How it shows.** Three calls failed under 38cb58ed, and one after the upgrade. `invocations --failed` listed only the last, as if the list were whole.

**Cause.** The index of failures is new, and only [newer commands write to it](2400-v40-was-refused.md). Nothing goes through the older records.

**A fix, not yet tried.** The command that expires records could index a batch of the older ones each time, with a cursor in the home's counters.

**Test.** `FailureIndexTest.butIsListedOnceThisReleaseHasKeptItsRecord` is expected to fail.
