# Files are read with O_DIRECT into a pool

> Decision, [store](areas/store.md).

## The problem

A call from disk cost 7 ms more than one from the page cache. With the kernel's reading ahead off, the cache takes small pages, and asking whether a range was cached took an open and a mapping.

## The roofline

For one MiB: 30 µs for a direct read into huge pages, 50 for a CRC-32C of cold memory, and up to 50 for the copy into the guest. That is 130 µs.

## The design

- Frames of 256 KiB, filled by one `preadv` of up to 2 MiB. A frame gets memory only when the disk takes its request.
- Each block is checked just before it is copied, on the reader's thread. Checking once, on the disk's thread, would read cold memory twice.
- The pool is what the memory plan leaves over, and shrinks while a compiler needs that. A share of its own would have lowered the largest module that a node takes.
- A file that was just uploaded is still checked through the page cache. A direct read would write its dirty pages out past the limit on syncs.
- Scrubbing and repair use frames that nobody else can find, so they see the disk.

## Measured

| CPU for a cold MiB, on four busy cores | 9bf91d57 | Now |
|---|---|---|
| The store alone: files of 4 MiB, in reads of 1 MiB, once compiled | 1,425 to 1,445 µs | 169 to 227 µs |
| A GET of 8 MiB, summed over three young nodes, sending included | 2,421 to 3,066 µs | 1,406 to 1,523 µs |

One reader got 0.7 GiB/s before, and 1.6 to 2.0 now. The disk is virtual, and its host may cache it.

## What failed

`ReadingTest` saw a holder pull a chunk of its own file. Every cold read now measures the disk, and one read of 6 ms on busy cores made it "far slower" than the others.
The average now starts from eight reads, and a holder gives up its own reads only once its disk has fallen a second behind.

## Cost

A node no longer caches objects in memory that it was not given. One of 1 GiB has a pool of a few dozen MiB at most. The shortest read from disk is 256 KiB, and each reader
reads the sums again. A frame that is evicted before its function gets a core is read again on that core.
