# A discarded notice was still posted

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the operator's tools.

**How it showed.** `notice discard` reported 300 notices as discarded. Three to five of them stayed listed, and were posted again.

**Cause.** A person's order used the command by which a leader saves a post's result. That does nothing unless the notice still stands as its sender saw it, and each failed post rewrites the notice.
The order was counted once its command had committed. `notice retry` had the same flaw.

**Fix.** An order names only the notice, and the shard applies it to whatever row it has then.

**Not chosen.** Counting a lost comparison as unconfirmed. That is true, but leaves the operator to repeat the command until it wins.

**Test.** `NoticeDispatcherTest.anOrderHoldsAlthoughPostsHaveFailedSinceTheNoticeWasListed`. **Cost.** The command has a new field.
