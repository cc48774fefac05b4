# A key's share refused work on disks that had room

> Bug, [load](areas/load.md).

## How it showed

By reading [the share](448-one-key-filled-the-disks-with-records.md), which was to stop a key at half of the room that it found.

- A key whose records compress was stopped sooner: at a quarter if they shrink to a third, and on nearly empty disks if its results are mostly repeats.
- After disks were emptied or enlarged, each shard at rest refused a key's next call.

## Cause

Records were counted before compression, and compared with free space, which is what is left after it. And a leader went by each follower's last word on its disk, which
in a group at rest can be of any age. It asked again only after it had refused.

## Fix

A key is charged no more than its shard's whole state takes. That is nearly exact where one key makes most of the data. Where several do, each is still counted before compression, up to that
limit: scaling by the state's ratio would let records that do not compress hide among others' that do.

Before it refuses, a leader asks its followers, and waits up to a second for them. It goes by their answers for a second.

## Test

`DiskSharesTest`, whose two cases both failed without the fix.

## Cost

A key's call reads two properties of RocksDB at the leader. A refusal can take a second longer.

## What was tried against it

A second reader read the change and its test, and found nothing.
