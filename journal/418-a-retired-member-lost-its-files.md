# A retired member's tables were kept, and its files deleted

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and shown on a real node. The node lost its identity and its map, and founded another cluster. Its old logs and tables went to `retired/`, where they are kept
because they may be the last copy. The new member then deleted every object file as garbage, so no object of over 64 KiB could have been recovered. By reading, the same befell the writes that a revival
had lost, when a disk that had them turned up.

## Cause

`objects/` outlives the identity, and its files are judged only by the tables of the current member.

## Fix

Before a node starts its store, it gives each object file a second name under any `retired/` that has replicas and no files yet (`RetiredFiles`). Those go when that folder does.

## Test

`RetiredFilesTest` puts the old member back after the other cluster has swept the disk, and reads the object. It was seen to fail without the fix.

## Cost

The first start after a retirement makes one link for each file, which was not measured. The space of a file that is collected afterwards is freed only with `retired/`: after a day, or sooner on a disk that is short of room,
or by hand if a group has been revived. If the links cannot be made, as when `objects/` is another file system, the node logs that and goes on without them. A folder `retired/objects/` is new.

## What was tried against it

A second reader went through a crash at each step of the linking, by reading only. The draft is made again before the store starts, so none loses a file.
