# One node's clock swept every multipart upload

> Bug, [clients](areas/clients.md).

## How it showed

A node whose clock was eight days ahead began one upload, and every unfinished upload in the cluster lost its saved parts.

## Cause

The sweep compared the time in an upload's id with the sweeping node's wall clock.

## Fix

An upload ages on the clock of its object's shard, which [also says whether it has ended](224-a-multipart-upload-ended-twice.md). The sweep removes only what belongs to uploads that have.

## Test

`StagingTest.noNodesWallClockMakesAnUploadOld`, which was seen to fail with the wall clock put back, and `MultipartTest` for the seven days. The first reproduction now completes its upload.

## Cost

A sweep lists all staged parts and asks once for each upload, where it read only the old ones. An upload can no longer be completed after its seven days, even if no sweep has come.

## What was tried against it

A second reader read the sweep for a use of the wall clock that decides anything but when it runs, and found none.
