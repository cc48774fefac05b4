# Short downloads from slow disks got 200 and were broken off

> Bug, [replication](areas/replication.md).

## How it showed

Of 90 downloads of 3 MiB from disks of 5 MiB/s, 22 got 200 and then fell short, while every holder answered.

## Cause

[Entry 130](130-a-bound-on-the-backlog.md) gave a download of up to 4 MiB one deadline, so that it ends in time. But its head was sent after the first MiB.

## Fix

Such a download is read whole before its head is sent, so it comes whole or gets 503. Bytes from other nodes are held in one buffer. Bytes on this node's
disk are read into the page cache first. Giving it 30 s instead would have brought back the late replies of that entry.

## Test

`DownloadsTest.aShortDownloadWhoseBytesAreLateDoesNotBegin` fails without the fix. The first reproduction now gives 23 whole downloads and 67 refusals.

## Cost

A short download from other nodes holds up to 4 MiB of the budget for requests, where it held 1 MiB, and its first byte comes later. A cold one from this node's disk is read and checked
twice. Neither was measured. A burst of pulls is still admitted by the holders' last replies, so it can use up the disks and still be refused.
