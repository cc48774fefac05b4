# A lost table kept its whole state closed

> Bug, [replication](areas/replication.md).

## How it showed

It was left open by [the parity of states](2520-a-state-restores-its-own-pages.md). If each holder had lost another table, or the index at its end, every row had two sound copies and the shard still answered 503 for good.

## Cause

RocksDB refuses to open a database that cannot load one of its tables. Such a state could neither [lend its rows](2244-scattered-damage-stopped-a-shard.md) nor serve them.

## Fix

A state that is known to be damaged is opened without RocksDB's paranoid checks. The manifest still gives the lost table's range of keys, so exactly the reads that would need it fail, and none gives an older row or none.

That has two traps.

- RocksDB then reports no failed flush, and its caller waits for ever. We saw that on a tmpfs of 2 MiB. `DatabaseHandle` therefore watches the count of background errors instead of waiting.
- A manifest that has lost the record of a compaction also names tables that are gone, and opening it for writing would delete their successor. So a state that lacks one table and has another that is not named stays closed.

`open_files_async` looked like a way to keep the checks. It opens such a state for reading, but our trial that opened one for writing never ended.

The parity of a manifest is now a whole copy, since all rows depend on that one file. Before, the loss of one of over 16 KiB was beyond it.

## What stays open

A small state has one table below its recent ones. If every holder loses that, most rows are sound nowhere, and nothing says which keys it had.

A state that has lost both its manifest and the copy stays closed. A manifest could be made from the tables that are there, but nothing shows that none is missing, and a missing one would bring back deleted and replaced objects.
Two holders that agree prove nothing, since a fault that took the same files from both leaves the same rows. Only an operator could take that risk, and such a revival was not built.

## Tests

`BeyondParityTest.statesThatEachHaveLostAnotherTableAreMendedFromOneAnother` and the one after it, and `ParityFileTest.aManifestOfAnyLengthIsRestoredThoughAllOfItIsLost`, fail without the fix.
`StateFolderTest` and `OutOfRoomTest` have a case for each trap. Mending from lost tables was not tried on separate processes.

## Cost

A manifest is copied after each flush, without a sync. It is now begun afresh at 128 KiB instead of 1 MiB.
