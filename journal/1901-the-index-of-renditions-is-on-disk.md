# The index of renditions is on disk

> Decision, [continuations](areas/continuations.md).

The index was a `LinkedHashMap`, which allowed about 12,000 files for each GiB of a node's memory. It was rebuilt at each start by reading
every file's header. A node that keeps an intermediate of each of its photos has up to a million.

| Option | Why not |
|---|---|
| The file system as the index, with the time of use in `mtime` | A source's name does not fit in a file's. Each sweep would open a million files, in the order of their hashes |
| The store tells the cache of each deletion | It costs every write a look-up, and a snapshot, a move or a crash would still need the sweep |
| **A RocksDB table with three orders: id, source and use** | Chosen. The library was there |

Only the last was built. With a million entries, 16 MiB for RocksDB and a heap of 64 MiB, on a busy host:

| | CPU, with compactions |
|---|---|
| Adding an entry | 18 µs |
| Noting a use, which is skipped if the last is under 2.5 s old | 55 µs |
| Evicting | 47 µs |
| Opening | 0.2 s |
| Scanning all by source | 2.2 s |

It took 198 MB. The sweep also looks each source up in the node's own replica, which I did not time. At 10 µs each, a million sources every
45 s would take a quarter of a core. If nodes come to that, the second option is the one to add.

A damaged index is not rebuilt: it and its files go, since they are soft state. The cache's disk work now has threads of its own. Every
thumbnail comes this way, and at a stalled disk it would have kept the carriers of virtual threads. An owner that is stalled for 2 s says so, and the
next holder computes the rendition. The default quota went from 1 GiB, which is about 1,500 photos, to a tenth of the disk.
