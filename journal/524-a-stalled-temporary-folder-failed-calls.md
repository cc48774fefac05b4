# A stalled temporary folder failed the calls that needed code

## How it showed

It was found by reading [entry 417](417-opening-a-file-at-a-stalled-disk-had-no-deadline.md), and shown on three real nodes. One had its temporary folder on a frozen file system, and had yet to load a function.
All 12 async calls of it through that node failed as `timed_out` after one attempt, though the other two nodes were well.

## Cause

Code is downloaded into a temporary file, and that write had no deadline. The attempts that waited for it went on reporting that they were alive, so no home started another.

## Fix

Each download has a thread of its own, and is given up if one write takes 5 s. That saved 9 of the 12. The other three had their homes on that node, and a home's leader runs its retries itself.
So the node then also counts as having a slow disk, and hands over its leads.

## Test

`CodeDownloadsTest.aDownloadToAStalledDiskGivesUp` times out without the deadline. On the real nodes, all 12 calls now end as they should, in their second attempt.
`StalledLoadsTest` shows the wait that is left, with a pipe for a file in the temporary folder, and is expected to fail.

## Cost

A platform thread for each download, of which there are at most 64. A call that meets the stall is 5 s late. A stall that begins after the download, while native code is written out to be loaded, is still waited for.
