# A stalled temporary folder failed the calls that needed code

> Bug, [load](areas/load.md).

## How it showed

It was found by reading [entry 417](417-opening-a-file-at-a-stalled-disk-had-no-deadline.md), and shown on three real nodes. One had its temporary folder on a frozen file system, and had yet to load a function.
All 12 async calls of it through that node failed as `timed_out` after one attempt, though the other two nodes were well.

## Cause

Code is downloaded into a temporary file, and that write had no deadline. The attempts that waited for it went on reporting that they were alive, so no home started another.

## Fix

Each download has a thread of its own, and is given up if one write takes 5 s. That saved 9 of the 12. The other three had their homes on that node, and a home's leader runs its retries itself.
So the node then also counts as having a slow disk, and hands over its leads.

Native code is written out once more, to be loaded. That has a thread of its own too (`LibraryLoader`), and is given up after 5 s, and a second more for each 8 MiB. The node then hands over its leads in the same way,
and begins no other load until that one has ended. Loading from a file in memory would need no disk, but the kernel could then never take the pages of a long library back.

## Test

`CodeDownloadsTest.aDownloadToAStalledDiskGivesUp` times out without the deadline. On the real nodes, all 12 calls now end as they should, in their second attempt.
`StalledLoadsTest` has a pipe for a file in the temporary folder, and waited without end before loads had their deadline. That part was not run on real nodes.

## Cost

A platform thread for each download, of which there are at most 64. A call that meets the stall is 5 s late. Each load of native code starts a thread.

## What was tried against it

A second reader looked for false alarms, by reading. The 5 s are on the clock, so a starved node can take itself for stalled. It then says that its disk is slow for 2.5 s, takes no lead for 10 s, and loads again
as soon as the late load has ended. No failure is remembered, and no module falls back to the JVM engine for it.
