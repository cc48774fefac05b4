# A late send of a restore undid a delete

> Bug, [store](areas/store.md).

An outside test of [5513](5513-a-silent-node-stalled-a-backup.md) found it. `restore --prefix` went round a paused node and ended. The objects were deleted, the node woke, and some came back.

**Cause.** The node judged a key's absence when it served the request.

**Fix.** The command reads the key's stamp, and the send names it.

**Shown by** `PartialRestoreTest`. **Cost.** Nothing, since that read replaces a HEAD.
