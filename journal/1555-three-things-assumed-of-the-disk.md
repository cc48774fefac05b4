# Tables are scrubbed, and three things are no longer assumed of the disk

> Decision, [store](areas/store.md).

## The problems

1. Only objects' files were scrubbed. [Entry 1400](1400-damage-to-cold-rows-went-unnoticed.md) has a flipped bit in a table that nobody noticed.
2. After a failed sync the node stops, and is restarted in seconds. Linux has by then marked the unwritten pages as clean and has reported the failure, so
   the new process read them from the cache, synced with success, and promised them. Uploads had the same hole: the uploader asks again for its chunks to be sealed.
3. A full disk and a bad sector are told by an error's text, which glibc translates.
4. Nothing said that the kernel or the file system was not what the node counts on.

## Options

| Problem | Option | Verdict |
|---|---|---|
| 1 | Read every table at the start | It delays a restart, and misses what rots later |
| 1 | Iterate over the rows from a bookmark | Blocks in RocksDB's cache are not read from the file |
| 1 | `RocksDB.verifyChecksum` | One call for the whole table. It cannot be paced, and keeps the replica from closing |
| 1 | **`SstFileReader` on one file at a time, the latest first** | Chosen. Going the other way, a pass would not end while writes outpace it |
| 2 | Delete unfinished uploads at the start | My first version. Every restart would have had each upload begin again |
| 2 | Evict every file | A restart would read all logs and tables from the disk. Closed segments and named table files were synced with success |
| 2 | **`POSIX_FADV_DONTNEED` on the open segment, the witness records and `incoming/`** | Chosen. Dirty pages stay, and the sync that follows reports on them. A vote's file needs nothing, since its two copies differ after a failure, and are then both written again |
| 3 | `LC_ALL=C.UTF-8` in the launchers | It misses a node that is started without them |
| 3 | Compare with `strerror` | Java and RocksDB decode the text differently under a locale that is not UTF-8 (not tried) |
| 3 | **`setlocale(LC_MESSAGES, "C")` when the node starts** | Chosen |
| 4 | Refuse all but ext4 and XFS | Nodes that run today would no longer start. **Only a file system without hard links is refused, and the rest is warned of** |

## Tests

`LossyDisk` zeroes synced bytes in the image under a loop device, which leaves what a failed sync leaves: clean pages that the disk lacks. It does not make the kernel fail a write.
The three tests that use it, and `TranslatedErrorsTest`, failed with the fix taken out. `DamagedFilesTest.scrubbingReplacesATableThatNobodyReads` runs on real nodes. Its first form wrote the same
bytes a hundred times, which the store deduplicates, so it never saw a large table file.

## Cost, and what is left

Tables have a `store.scrub_rate` of their own, so a node may read twice that. One file, of up to 16 MiB, is read at once, and not through the disk's scheduler. As with objects' files, a page
that is in the kernel's cache is checked there, so damage under it is found only after it has been evicted. Closed log segments are checked only when a replica is opened or a peer needs them.
