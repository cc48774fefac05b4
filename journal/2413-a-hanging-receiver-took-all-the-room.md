# A receiver that began to hang held up other servers' notices

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of the core. Five of eight notices came after 12 s.

**Cause.** A server with ids in its paths has 16 lanes, and each may earn 16 posts. That is all of a node's room, and twice a shard's.

**Fix.** Half of the room is only for lanes that have nothing in flight.

**Test.** `NoticeDispatcherTest`. **Cost.** One busy server gets half as many posts at once.
