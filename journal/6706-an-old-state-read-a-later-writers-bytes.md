# A continuation of 0.3.0 read a later writer's bytes

> Bug, [continuations](areas/continuations.md).

It was left open by [5108](5108-an-open-file-read-a-strangers-bytes.md). A workflow slept through the upgrade with a scratch object open, which it had deleted. It then read what a client had put under that name.

**Cause.** Such a state does not say which of its open versions were committed.

**Fix.** The step that resumes it trusts an open version only if the key's dates show that it is no later than the saved state. Otherwise a read is rejected, and a checkpoint marks it as gone. The bytes were never saved, so no answer could be right.

**Shown by** `StoredWorkflows`, in `KilledV51ClusterUpgradeTest`.

**Cost.** Two look-ups for each read of such a version, in that one step. An object that has been deleted or twice replaced since is gone for it, even if its version is still kept. The dates are wall clocks', and a step that itself finds the later writer's version cannot tell the two apart.
