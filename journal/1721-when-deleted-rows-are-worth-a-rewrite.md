# When deleted rows are worth a rewrite

> Decision, [store](areas/store.md).

## The problem

Deleting every output freed 41% of the space. A deletion meets its row only in a compaction, which took further writes or a nearly full disk.

## Options that were reasoned about, and not built

- **RocksDB's own collection, left on.** Every compaction copies the values of the oldest quarter of the files, with or without garbage.
- **One threshold.** At a tenth, steady overwriting costs nine bytes for each one freed. At a third, a burst of deletes can end with most of its space not freed.
- **Counting tombstones alone.** Ten thousand large values among a million records are most of the bytes and 1% of the entries. So `PendingWrites` also counts
  the long values that a command read and then dropped. That count is lost in a restart, and ordinary compactions must then find them.

## The choice

`SpaceReclaimer` has a high threshold while waste keeps growing, and a low one once its growth has fallen to a tenth of its peak. It first compacts the tables,
which frees the blob files that are all garbage. It copies values only if that was not enough, in steps that fit the disk.

Of 537,000 outputs in 5,302 MiB, the older half was deleted, with `store.keep_replaced` at 20 s. 101 s after the last delete the folder had 2,691 MiB, so 99% of their space was
back. Deleting and freeing wrote 693 MiB, log included. Short rows, such as invocation records, are covered by `DatabaseFilesTest`, and were not measured on a node.

## Cost

Scattered deletes of 4% of a shard, followed by a pause, rewrite all of it. Nothing limits the rate of that but RocksDB's steps of 256 KiB, and one rewrite at a time on a node.
