# A trigger's rate was forgotten whenever its queue was empty

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of the core. With a rate of 0.2, twenty writes half a second apart gave 9 and 14 invocations in 11 s.

**Cause.** A node dropped what it knew of a trigger's last turn as soon as no event waited, and a first turn was free.

**Fix.** It keeps that until the next turn is due. A node whose share is under one a second takes its first turn at a random phase, since 600 nodes would otherwise begin with 600 invocations.

**Test.** `TriggerDispatcherTest`, which does not cover the phase. **Cost.** Under such a rate, an event that finds an idle node can wait for up to one of that node's intervals.
