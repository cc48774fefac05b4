# Eight slow loads held up all other loads of code

> Bug, [load](areas/load.md).

## How it showed

By reading. While eight modules of 2 MiB or more crossed slow links, or came from a slow disk, no other module could be fetched, and the wait had no deadline.

## Cause

Each load took a buffer of 2 MiB from a pool of 16 MiB, in order of arrival, and kept it to its end.

## Fix

No load waits for a large buffer. If none is free it reads 64 KiB at a time (`CodeDownloads`). At most 64 run at once, and another gives up after 8 s.

## Test

`CodeDownloadsTest` stalls eight loads and makes a ninth. It was seen to fail with the wait for a large buffer put back.

## Cost

While two large loads are under way, others make more reads.

## What was tried against it

A second reader found no load that waits while it holds a large buffer, and no buffer that a failure keeps. Nothing was run.
