# A spill at a stalled disk had no deadline

> Bug, [load](areas/load.md).

## How it showed

[Entry 417](417-opening-a-file-at-a-stalled-disk-had-no-deadline.md) left it open, and tests showed it. Whoever spilled a continuation waited for the disk without end, and so did that continuation's owner,
and whoever resumed one from a file that did not open.

## Cause

Spills were written, read and deleted on the threads that needed them, and a wait for a disk cannot be interrupted.

## Fix

Other threads do that, and are waited for for 6 s. If the file was not made by then, the continuation stays in memory. If the write stalled within it, or the file does not come back, it is computed again, as a damaged spill is.
Nothing more is spilled while such a transfer is overdue.

At first a spill was only brought into the page cache by such a thread, and then read through a mapping. A page that the kernel dropped in between was waited for without end.
Now its reader never touches the file. A continuation is restored from an `Encoding`, which lends its bytes piece by piece, and a spill's pieces of 256 KiB are read by those threads.
The 6 s are for all the pieces, and each gives 25 ms back, so a disk that crawls is given up too.

The cache of prepared modules was left alone. Only the lab's clusters have one, and only a deployment or a compilation uses it, never a call.

## Test

`StalledSpillsTest` has a write that does not end, and a pipe for the file that does not open. Both cases were seen to time out on the old code. A third case stalls the file after its first piece. It cannot run on the old code, but a reviewer saw it time out when the reader fetched the later pieces itself.
It was not tried on a frozen file system.

## Cost

A change of threads for each spill that is written, and for each piece that is read. A spill of several pieces is read twice, once for its checksum, through a buffer on the heap. None of that was measured.
A continuation that a stalled write holds keeps its memory until the disk answers, though its budget is free by then.

## What was tried against it

A second reader followed the hand-over by reading: whichever side wins the claim, the continuation is closed once, and never while it is being written.
Asking a lost continuation for its size throws, which breaks the attempt as shipping a damaged spill does.

A later reader followed the pieces: a read that was given up may still fill its buffer, but nobody reads that again. On a starved node the 6 s also count the wait for a core, which costs a replay and no data. That was not tried under load.
