# An expiry's event was overtaken

> Bug, [store](areas/store.md).

An outside test of triggers found it. A trigger got a key's next write before its expiry, so its last event for a living object was a delete.

**Cause.** The enforcer left its events to be matched with subscriptions later, while a client's write names them.

**Fix.** It names them too.

**Shown by** `LifecycleTest`. **Cost.** A look at the subscriptions for each delete.
