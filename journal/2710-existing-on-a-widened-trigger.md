# A widened trigger took `existing`, and ignored it

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of the core.

**How it showed.** A trigger with `existing` for `.jpg` was put again with `.heic` too. That got 200, and the stored `.heic` was never acted on.

**Cause.** [Entry 2419](2419-existing-on-a-running-trigger.md) asked only whether the trigger had a walk, and the walk kept its narrower filter.

**Fix.** `existing` gets 400 unless the walk covers every name of the new filter. A second walk would act again on the old names. Adding delete events is still allowed, since a walk has none.

**Test.** `TriggerCatalogTest.aTriggerThatIsWidenedCannotCoverTheExistingObjectsThatItAdds`.

**Cost.** The added objects need a job.
