# A put named bytes that had rotted

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. One small content was put every 2 s, and its stored bytes were zeroed beyond parity on every holder.
Six more puts got 200, and none could be read.

**Cause.** A node sends only the hash of content that it has sent to that shard before, and remembered so for as long as the content kept coming.
The shard looked only at its count of sharers. [Entry 2521](2521-a-command-that-met-damage-stopped-its-shard.md) had mended only the put that brings its bytes.

**Options.**
- Always sending the bytes is the simplest rule, but a viral thumbnail then overflows its shard's log ([entry 103](103-calls-share-until-they-look.md)).
- Reading the bytes when the put is applied would stop every replica that has the damage, and so turn one unreadable content into an unavailable shard.

**Fix.** The put relies on the row (`Table.relyOn`): the leader reads it in its trial, and refuses the put if it is damaged. A node forgets what it has sent after 30 s however often
it is put, so the bytes come again. That mends the earlier objects too.

**What is left.** A leader that has entries to apply, and knows of no damage, skips its trial. If the bytes have then rotted on every holder unnoticed, a put is confirmed and stays unreadable until that content is next sent whole.
`LostContentTest.sharedBytesThatHaveRottedDoNotCountAsKept` shows that applying does not look, and is expected to fail.

**Cost.** One read of the content in a trial, and the bytes twice in 30 s from each node that puts it.

**Tests.** `LoneReplicaTest.soIsOneThatOnlyReliesOnIt`, `LostContentTest.aPutThatOnlyNamesSharedBytesHasThemChecked` and `ContentDeduplicatorTest`. Each fails without its part.
