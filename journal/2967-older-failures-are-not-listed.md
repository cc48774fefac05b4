# Failures from before an upgrade were not listed

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools.

**How it showed.** Three calls failed under 38cb58ed, and one after the upgrade. `invocations --failed` listed only the last, as if the list were whole.

**Cause.** The index of failures is new, and only [newer commands write to it](2400-v40-was-refused.md). Nothing went through the older records.

**Fix.** The command that expires records also indexes 1,000 older ones, with a cursor in the home's counters (`OlderFailures`). A leader sends it at once, since a period lasts ten minutes.
The cursor goes down from the first record of this release. One that went up would chase new records, and would cost a new cluster commands too.

**Tests.** `FailureIndexTest.butIsListedOnceThisReleaseHasKeptItsRecord`, which was expected to fail, `OlderFailuresTest`, and the upgrades of real nodes, in `StoredFunctions`.

**Cost.** Each home reads its older records once, and the list is short until it has. Those records have no arguments, since earlier releases dropped them. The counters have a new field.
