# Nine receivers that hung held up all other notices

> Bug, [invocations](areas/invocations.md).

**Found by** a review of the rule that keeps one hanging server from taking all the room for posts.

**Cause.** The last quarter of a shard's room was kept for servers with fewer than four posts in flight. One server took the rest, and eight more took that quarter. Each post
held its place for 15 s, and the next that hung then took it.

**Fix.** A further reserve would only raise the number of servers that it takes. So a shard's room no longer binds a server with nothing in flight, and if the node's own is full, such a server
takes the place of the oldest post that has waited for 2 s. That post is cancelled, and repeated like any that failed. A lane whose own last post hung takes nobody's place, or slow receivers would cancel each other's for ever.
The sharing has moved into `PostBudget`.

**Test.** `NoticeDispatcherTest.serversThatHangLeaveRoomForAnotherHoweverManyTheyAre`, with 9 and with 300 servers. Both failed before.

**Cost.** While a node has 256 posts or 8 MiB in flight, a receiver that takes over 2 s may get a notice twice, as it always might.
