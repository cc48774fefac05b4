# Every read is checked, by copying and not by mapping

> Decision, [store](areas/store.md). Can every read be checked? Yes, for 0.2 s of CPU a GB.

## The problem

Reads should be checksummed, and reach 70% of nginx, which never looks at the bytes: it has the kernel send them.

## Options

One thread sending forty cached files of 16 MiB over loopback, with a CRC-32C for each 16 KiB. Two rounds, after one to
warm up. CPU is the sender's.

| | GB/s | CPU ms a GB |
|---|---|---|
| `sendfile` alone, as nginx does | 2.54, 2.71 | 337, 311 |
| Read into a 256 KiB buffer and check, sending nothing | 4.52, 5.32 | 221, 188 |
| Read and check, then `sendfile` | 1.98, 1.91 | 498, 519 |
| Read and check, then write that buffer | 1.73, 1.54 | 572, 614 |
| Map and check, then `sendfile` | 2.38, 1.76 | 416, 546 |

The guess was that mapping would win clearly, since it copies nothing. It won one round and lost the other. It also has a
fault that settles the matter: touching a mapped file that was truncated raises SIGBUS, which is fatal in native code.

Remembering that a range passed a moment ago would make a benchmark on a few files as fast as nginx. It would also serve
damage that the store could have seen, so it was not built.

## The choice

`CheckedFile` reads 256 KiB at a time, straight into the caller's buffer where it can, and checks it there. For HTTP it
checks a range and hands the gateway the open file to send. Blocks are 16 KiB, so that a function's unaligned window of
64 KiB reads a quarter more and not double. Each sum is mixed with the file's name and the block's number, so no header
needs reading, and there is no cache of open files to keep right.

## The cost

About 0.2 s of CPU for each GB read. Between the check and `sendfile` the kernel could in theory drop a page and read it
again from a failing disk. Functions never take that path.

That gap turned out to be real, and [downloads no longer use `sendfile`](14-large-reads-are-checked-and-then-sent-by-the-kernel.md).
