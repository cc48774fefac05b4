# Files that behave as programs expect

> Decision, [continuations](areas/continuations.md). How do locks, renaming and `/tmp` work on an object store? Markers, conditional saves, and saving just before the next effect. Superseded by [1530](1530-the-overlay.md).

## The problem

`mkdir` always succeeded, and SQLite locks with it, so twelve concurrent increments all succeeded and left 2. Two more wrong
answers came from each descriptor having its own draft, with nothing that stood for the file. A sweep of the other calls found
the same kind again: `O_EXCL` succeeded for everyone until they closed the file, mode `r+` overwrote others' changes, `rmdir`,
`O_SYNC`, `fd_advise` and the clock's number were ignored, `unlink` never failed, a file in mode `a` had the wrong size, and two names
that were not UTF-8 could become one key. So we rebuilt the layer around inodes that descriptors share.

## What `mkdir` should do

- **Fail.** SQLite then cannot even read, and `mkdir -p` before a write fails too.
- **Succeed privately, and check at the next write.** Readers would need no lock. But everything read under the lock would have
  to be validated then, and a program that only prints that it won would still be wrong.
- **Write a marker, on the condition that there is none.** It is what the call means, and S3's tools show it as a folder.

We built the last. It was not enough alone. SQLite opens the database before it takes the lock, so it read a stale version under
the lock. Taking a lock now refreshes the files that are open for writing, as NFS does.

The cost is two writes for each lock, also for a query, unless that opens the database as immutable. A failed invocation leaves its
lock behind.

## When a file is saved

A temporary name must never be written, but the program closes, and often syncs, before it renames. So a closed file is saved just
before the next effect. A function has no other way to reach the world, so the delay cannot be seen. Two things follow. A function
that fails after closing a file still saves it. And a conflict cannot be an error from `close`, so it fails the invocation, which is
better anyway, since few programs check `close`.

`O_EXCL` is both how temporary names are made and how locks are taken. Creating the object at once would make the first three writes.
So it is also delayed, but only until the next look-up or write. A review found a gap in that: unlinking a lock that was still
open cancelled its creation, and a file that had been closed under it was then saved without it. Unlinking now saves both first.

## The working directory

WASI's C library passes the same string for `out` as for `/out`. `driftwood build` therefore sets the library's own working directory.
For other programs, a file in the root means one in `/tmp`. At first a folder there did too, unless it was a bucket. But then
`mkdir -p` of a misspelt bucket succeeded, and the output was lost without an error. The host cannot tell that from a relative
folder, so both now fail.

## A missing file does not list

At first every name that was not an object was listed, in case it was a folder. That made a failed `fopen` depend on every shard.
Opening now answers from the one key, at the price of `ENOENT` for a folder that is opened as a file. `stat` still lists, since that
is how programs ask whether something is a folder. We tried the same for `unlink`, and took it back: the C library's `remove` tries
`rmdir` only after `EISDIR`, so it reported a folder as missing and left it there.

## What the tests found

A program makes 150 random calls and prints each result, built natively for Linux and for Driftwood, where it moves at every effect.
On its first 400 seeds it differed 181 times in `/tmp`, over which error `rename` reports first, and 45 times in a bucket, where we
had worked out the position after an append too late. It then agreed on 1,500 seeds of each.

The fuzzer of host calls found a worse one. A call could now pause before it had looked at its pointers, move, and read zeros from a
view that had been left behind. Any access by the host now fetches such a view first.

A Rust program on a real cluster found one more. Its library makes the deepest folder first and relies on `ENOENT`, and we took the
first part of its relative path for a bucket. `mkdir` now checks that the bucket exists.

We also ran the tests' edge cases of single calls on Node 20's WASI. It was a poor oracle: it differs from us on 20 of about 45, such
as undefined flags, links and which error a missing right gives, and it did not finish the cases for `poll_oneoff`. So the committed
tests compare with Linux, and state the other errors themselves.
