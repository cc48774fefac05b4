# One missed roll call refused a revival

> Bug, [replication](areas/replication.md).

**Found by** a run of CI beside other load, at a load average near 300. In `BeyondParityTest` a lone node told itself that it did not answer. An earlier test of the operator's tools had
seen the same refusal once, for a node that had just started.

**Cause.** A member counted as silent after one failed call, which has 1.5 s to connect and 4 s in all. Why that call failed was not logged. The refusal invites an operator to name the member as gone.

**Fix.** The roll is called up to three times before a revival is refused. One that can go ahead takes no longer.

**Cost.** A refusal can take 12 s.

**Test.** `LoneReplicaTest.aMemberThatMissesOneRollCallDoesNotGetARevivalRefused`, which fails with CI's message without the fix.
