# Replacing a value that has no sound copy stops its shard

> Bug, [media](areas/media.md).

## How it showed

An outside test of [mending](2244-scattered-damage-stopped-a-shard.md) flipped a bit in a small object on a lone node. The other objects were served until that one was put again. The shard then stopped for good, and `revive` offered no copy.

## Cause

The collection of the replaced version reads each extent, to learn whether it names a file. A committed command that cannot read a row stops the state.

## It stays open

Nothing was built. Skipping the row is unsafe as it stands, since a replica that can read it might release a file, and the states would differ. A value in a blob file is too long to name a file, so a scan that does not load such values should do. It must leave the count of an entry's memory as it is for old commands.

## Test

`LoneReplicaTest.aCommandThatDeletesADamagedValueLeavesTheOthersReadable` is expected to fail.
