# A revival ran an event's workflow again

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools. With a short `invocation.keep_records`, shards were revived from a node that had been down for longer. Five of a job's 40 workflows then appended their line again.

**Cause.** The receipts of an event's call last at least a day, and a survey relies on that. Only a workflow's first step was known for such a call. Later steps and children name their event in another field, so their receipts expired unnoticed.

**Fix.** One method gives the life of every receipt, and it asks both fields.

**Test.** `RevivedShardsTest.theReceiptsOfAnEventsLaterStepsLastADayThoughRecordsDoNot`.
