# A key that may only invoke could fill the disks

> Bug, [load](areas/load.md).

## How it showed

The documents admitted it, and `RecordsFillDisksTest` relied on it. Such a key's records filled the disks down to the reserve. Everybody's new objects and invocations were then refused, for up to a day.

## Cause

Records were not counted by who had made them, so the only limit was the one for everybody.

## Fix

Each home counts the bytes of each key's ended records, in the same entries that make and drop them. Each follower tells its leader how much room its node has left for each replica. The leader refuses a key's
new invocation once that key has more in the shard than the shard has left. So one key stops at half of the room, the next at half of the rest, and a newcomer is served for as long as anybody could be.
It needs no setting, and on large disks no ordinary key meets it. Renditions count against the key that signed their URL, and triggered invocations against the key that made the trigger. No test has those two.

Two other rules were rejected on paper. A fixed quota would need a setting. Refusing large keys only near the reserve would let one flood shut out every other busy key.

A key that may write can still fill the disks with objects, which is what it is for. Many keys together can take nearly all of the room, but only the owner makes keys.

## Test

`RecordsFillDisksTest` now floods with one key until it is refused, and requires that another key's calls and a new object succeed. It was seen to fail with the leader's check taken out. The owner then fills the
disks, and the rest is as before. `LargeRecordsTest.aKeysRecordsAreCountedAgainstItUntilTheyExpire` checks the count.

## Cost

A key's records can use only half of the free space, and less if they are all routed to one shard. Its call reads one more row at the leader, and writes one more. Records, renditions' orders and the messages
between replicas have a new field.

## What was tried against it

A second reader found that [records that compress, and old news of a disk, refused honest work](540-a-keys-share-refused-work-on-disks-with-room.md). By reading, a count falls to nothing as records expire, in both halves of a split too, so a trigger that is held up goes on again.

Another reader checked the line that makes `RecordsFillDisksTest` fail on one refusal for full disks. It only adds a way to fail, and the test passed with it on three nodes.
