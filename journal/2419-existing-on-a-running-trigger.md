# `existing` on a running trigger acted twice on every version

> Bug, [invocations](areas/invocations.md).

**Found** by outside tests of the core and of the operator's tools. A log had 21 lines for 11 versions. A restored trigger did the same when its `PUT` was repeated.

**Cause.** A walk takes all that was written before it began, whether or not the trigger has acted on it.

**Fix.** Only a new trigger takes `existing`, and any other gets 400 with the advice to start a job. Telling the versions apart would need each to record its triggers.

**Test.** `TriggerCatalogTest`. **Cost.** After a restore, a script that sets up such a trigger must leave `existing` out.
