# A trigger that was refused ran all the same

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** Two of three nodes were paused during a put of a trigger with `existing`. The reply was 503, "it was not applied and never will be". The trigger existed, and its function wrote.

**Cause.** Such a put changes the catalog twice: it saves the trigger, and marks it as started once every shard has its walk. The refusal of the second change went to the client as if it were of the first.

**Fix.** Any failure after the trigger is saved is 504. We read the other requests that change the catalog more than once: those for buckets, their settings, deployments, rollbacks and jobs.
Each either takes effect with its last change, or already reports a later failure as 504.

**Test.** `TriggerStarterTest`, with no leader and with full disks. **Cost.** None.
