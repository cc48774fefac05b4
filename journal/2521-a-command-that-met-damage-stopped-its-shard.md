# A command that met a damaged value stopped its shard

> Bug, [replication](areas/replication.md).

## How it showed

An outside test [put a damaged object again](2252-replacing-a-damaged-value-stops-its-shard.md) on a lone node, and lost the whole shard. [Parity](2520-a-state-restores-its-own-pages.md) now mends that flipped bit. This is about damage beyond its reach.

## Cause

The collection of the old version read its bytes only to delete them. And any committed command that cannot read a row stops its replica.

## Fix

A scan now gives the key of a row whose long value is lost, and fails only if that value is asked for. The collection does not ask, since an extent that names a file is short. So every replica does the same.
Once the row is deleted, the mender copies the others into a sound state. RocksDB's Java binding cannot scan without values, so `LostValueSearch` finds the key by bisection.

A leader that is the only voter, or that knows of its damage, first applies each entry on trial. A command that needs a damaged row, such as an append to that object, is refused before it reaches the log.

The first idea was to let a lone replica skip such a command. That is wrong: after a restart it may be one that was applied and confirmed while its row could still be read.

The same mistake was in shared content. A put that brought the bytes again was confirmed, but pointed to the damaged ones. It now replaces them, unless V40 logged it.

## Tests

`LostValuesTest`, `LostContentTest`, and in `LoneReplicaTest`: `aCommandThatDeletesADamagedValueLeavesTheOthersReadable`, which was expected to fail, and the two after it.

## Cost

A sole voter runs each command twice, and writes it once. Groups of several sound voters pay nothing.
