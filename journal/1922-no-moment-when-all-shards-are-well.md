# There is no moment when all shards are well

> Decision, [store](areas/store.md).

A request has under 10 s, and a shard that has lost its majority is down for up to 30. Among 9,600 shards one is down nine tenths of the time.

| What needed them all | Now |
|---|---|
| Deleting a bucket | It leaves its mark, with the shards that it missed, and its repeat asks only those |
| Changing versioning or lifecycle rules | The same, for their fence |
| Listing code, and abandoned uploads, to sweep them | They wait a minute, in which each shard need answer only once |
| Asking homes which code they run, and collecting replaced versions | These needed no such moment any more |

A deletion could have gone on in the background instead. But its client has been told 503, which means that nothing was done, and would see the bucket vanish later.
The progress could have been kept in the node's memory, but a repeat goes to any node.

The cost is that a bucket stays closed after a deletion that failed. Its next writer waits for a second, and needs the map's group to open it.

A scan's cursor is a range of hashes, with the last key for each shard that it was in when that split. Both halves go on from that key, so nothing is returned twice.
