# Lifecycle rules passed over the origin

> Bug, [store](areas/store.md).

An outside test of origins found it. An object under a rule whose date had passed stayed listed, and was served.

**Cause.** The enforcer walks the shards' rows.

**Fix.** The map's leader lists each rule's prefix at the origin, and copies what seems due. The enforcer then judges it like any other. Deleting at once would have been cheaper, but needs a second set of safeguards against wrong clocks, and would skip versions and triggers.

**Shown by** `CopyingTheRestTest`. **Cost.** A download of each object that is due, and one listing in 20 s for each such rule.
