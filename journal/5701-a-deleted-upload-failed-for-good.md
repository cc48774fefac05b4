# A deleted upload failed for good

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the clients. Ten uploads were deleted before their trigger read them. All were listed as `not_found`, and every retry failed again.

**Cause.** Only a commit checked whether the object had been deleted. A function that reads its object fails before it has one, and the event was settled by the code of that failure.

**Fix.** The command that records a function's failure looks at the event's object, which is in the same shard. If it has been deleted since the event, the record says `object_deleted`, and its message has the function's code. The code is not what decides, since each function has its own.
In a workflow this holds for the root alone, so a parent still gets its child's code, and not if the workflow has deleted the object itself.

**Tests.** `DeletedObjectsTest.aCallThatFailsOverItsMissingObjectIsNotListed`, and `WorkflowEventTest.aFailureAfterItsObjectWasDeletedIsListedOnlyIfItDeletedThatItself`.

**Cost.** One more row is read for each failure of a triggered function. A real fault of the function is not listed if its object has gone, though no retry could have committed.
