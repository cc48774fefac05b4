# A trigger did not list a success that had lost its writes

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools. A revival lost the outputs of 11 to 13 triggered calls. `revive` named the calls, but the trigger had no failures,
`trigger retry --writes-lost` retried nothing, and the records did not name their sources.

**Cause.** A success removes its event. When `LostWriteAudit` later turned the record into `writes_lost`, it changed only the record.

**Fix.** The command that amends the record also lists the event among the failed ones, once. The event is made again from the record's `Origin`, which now says whether it was a delete.
A job counts it as failed, and no longer as succeeded.

**What is left.** The failure has the time of the call, and not of the write. A record from before this release does not say that its event was a delete, so a retry of it gives `{event}` as `write`.

**Test.** `LostWriteAuditTest.aTriggersSuccessThatHasLostAWriteIsListedOnceAmongItsFailures`, which fails without the fix.
