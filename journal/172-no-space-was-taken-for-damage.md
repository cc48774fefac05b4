# A disk without space was taken for a damaged one

> Bug, [replication](areas/replication.md).

## How it showed

A node that met "No space left on device" while it opened a replica discarded that sound replica, if the disk had room again a moment later. Two such
replicas keep a shard down until it is revived.

## Cause

Every failure counted as damage unless it was on a short list. Whether the disk was full was asked only afterwards.

## Fix

The list is turned round (`Damaged`). Damage is what RocksDB calls corruption, a table that is gone, a read that the disk cannot serve, a state that
does not parse, or segments that do not fit together. Lack of room is [waited for](171-a-candidate-on-a-full-disk-never-stood-again.md). Anything else stops the node
and discards nothing. That includes an I/O error in a write, and a message in a language that we do not know.

The first form of this fix stopped the node for a segment that could not be read, which `LogSegmentsTest` showed. Segments are now read through before Ratis opens
them. That also keeps Ratis from taking a failed read for the end of the log, and cutting off the rest.

## Test

`OutOfRoomTest.aReplicaThatCannotBeOpenedForWritingIsWaitedForAndNotDiscarded` fails on the old code. `DamagedTest` sorts the failures. It used to call
any I/O error damage, and now only one in a read. The first reproduction now discards nothing.

## Cost

Opening a replica reads its log twice, the second time from the page cache. Damage that shows in a way that is not on the list stops the node, where it used to be mended.

## What was tried against it

A second reader went through the callers of `Damaged`, and found no refusal that leads to a discard. Nothing was run.
