# A gateway accepted a call before its node could refuse it

> Bug, [invocations](areas/invocations.md).

**Found by** a review of [entry 2835](2835-a-pile-up-outlasted-the-cold.md), by reading.

**Cause.** On full cores, a call with rivals is to be refused after 3.2 s, just before its gateway would accept it. But the node counted from the start of the attempt, and the gateway from the send.
Admission and [the count of an early run](2804-an-early-run-is-counted.md) lie between those, and take longest on full cores. And a first report that came after 3 s was accepted at once.

**Fix.** Both count from the send, and a call that awaits its commit is not accepted without it before 3.5 s.
To add the count's time to the gateway's limit instead would have run into the 5 s within which a send must be proposed.

**Tests.** `ContestedFunctionsTest.theTimeBeforeItBeganCountsTooSinceItsGatewayCountsIt` and `PendingSubmissionTest.oneThatFirstReportsAfterSecondsCanStillBeRefusedAsTooSlowForItsRivals`.
They have only the rule. A gain on real nodes is not shown.

**Cost.** On full cores, more calls with rivals get 429, where they would have been accepted late.
