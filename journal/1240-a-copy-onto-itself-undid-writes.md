# A copy onto itself undid confirmed writes

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients changed metadata as tools do, by copying an object onto itself, while others wrote to it. That undid 9 of 10 puts and 10 of 10 deletes. Beside `rclone touch`, 52 of 400 appends were lost.

## Cause

A copy pins a version of its source, and then wrote with only the request's own condition, even if source and target were one key.

## Fix

Such a copy checks its conditions against the version that it has pinned, and writes only if the key still has that version. Otherwise it starts again, up to five times and for 7 s, and then answers 503.

## Test

Nine of the twelve cases of `SelfCopyTest` failed without the fix.

## Cost

The metadata of an object that changes more often than it can be copied cannot be changed.

## What was tried against it

A second tester reran the case, and nothing was undone. Four clients then copied a log onto itself while two appended to it: each of 122 lines was there once, and 61 of 212 copies got 503.
A put and a delete in the middle of such a copy that took over 20 s both stood.

A copy *in parts* onto its source still undoes a put that comes before its completion. Those are several requests, and the last has no condition. The AWS CLI and boto3 copy so from 8 MiB.
