# Refused sends left their early runs counted

> Bug, [invocations](areas/invocations.md).

**Found by** a review of [entry 2804](2804-an-early-run-is-counted.md), by reading.

**How it showed.** For a day, the next send of such an id was accepted before it ran, so it could not be refused for a dead shard or a long queue.

**Cause.** Only one kind of refusal took the count back. It stayed if the command that made it timed out, if the attempt claimed too late or its acceptance failed, and if a trigger's delivery was denied.

**Fix.** Whenever a send ends unaccepted, its gateway takes the count back, provided that its run never began or has lived to ask for a verdict. No client waits for that.
To let home forget the count when it denies a delivery would have been shorter, but home cannot know whether the run has killed its node.

**Left.** The count still stays if the gateway dies, or home does not answer for another 6 s.

**Tests.** Three in `EarlyAttemptClaimServiceTest`, from `aCountThatWasSavedTooLateForItsRunIsTakenBack` on.
The gateway's own call had no test, since the simulator has a copy of it. That is now `CrowdedGatewayTest.butAResendOfAnIdThatHasRunEarlyIsAcceptedBeforeItRunsAgain`.

**Cost.** One more command for each such send.
