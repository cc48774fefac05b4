# A job skipped an object that was rolled back

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the clients. During a job, 20 of 40 objects got a wrong upload, which was removed by its version's id. They were never absent, got no output, and the job was `done` without a failure.

**Cause.** [Removing the current version counts as a delete](3261-a-deleted-photo-got-a-new-size.md), so the queued call ended as `object_deleted` and its event was dropped. A trigger gets a new event for the version that comes back. A job gets none.

**Fix.** The command that ends such a call looks at the object. If it is still one that the job's walk would take, the event stands for the current version and waits again. Not counting the removal as a delete was rejected by reading: a call that had read the wrong upload would commit it.
A workflow that has committed a step is listed instead, since a second one would repeat that step. The first can no longer be resumed in either case.

**Left as it is.** An object that a delete marker hides when the walk or the commit reaches it was deleted, even if the marker is removed later. One whose older marker is removed during the job may be served once.

**Tests.** `JobsTest.aJobServesAnObjectWhoseOverwriteWasTakenBackButNotOneThatWasMadeAnew`, and `WorkflowEventTest.aJobStillOwesAWorkflowToAnObjectWhoseOverwriteWasTakenBack`.

**Cost.** One more row is read when a job's call ends as `object_deleted`.
