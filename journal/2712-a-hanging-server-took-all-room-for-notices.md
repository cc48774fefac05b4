# Many keys' posts to one hanging server took all the room

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test's reading of the code.

**How it showed.** In virtual time, 300 keys posted to a server that never answered, and another server got nothing.

**Cause.** Any lane with nothing in flight could use the reserved half of the room. Each key has 16 lanes for a server, so eight keys had as many as a shard has places.

**Fix.** The last quarter is only for servers with fewer than four posts in flight. Eight hanging servers beside the first can still fill it, for 15 s at a time, and a server's hanging paths can delay its sound ones.

**Test.** `NoticeDispatcherTest.aHangingServerLeavesRoomForAnotherHoweverManyKeysPostToIt`.

**Cost.** One server gets at most 96 posts at once from a shard, and not 128.
