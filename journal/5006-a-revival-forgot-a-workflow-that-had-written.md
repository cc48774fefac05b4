# A revival forgot a workflow that had written

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools. After its home was revived, a workflow whose write was still there got 404, and its own request 409. Another, which had been retried with success, showed its first failure again.

**Cause.** The survey entered a step's receipts among the invocations, and told the table of workflows nothing.

**Fix.** A receipt of a step that home has lost ends its workflow as `writes_lost`, for good. If home has no such workflow, it makes one, and any resend joins it.
Such a record has only what the receipt says: no arguments, and the function of the step that wrote, which may be a child's. Putting the root's function into every receipt would have changed what old commands store.

**Test.** `RevivedShardsTest.aWorkflowWhoseStepHasWrittenAndIsLostSaysSo`, for both.
