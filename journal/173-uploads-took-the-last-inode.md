# Uploads took the last inode

> Bug, [replication](areas/replication.md).

## How it showed

On disks with one inode for each MiB, 565 small uploads stopped all three nodes with 963 MiB free, and none could start again.

## Cause

The reserve counted only bytes.

## Fix

`FreeSpace` counts each free inode as its share of the disk, between 64 KiB and 1 MiB, and the free space is the less of the two. So every level of the
reserve holds for inodes too, for objects, cached copies, renditions and spills.

## Test

`OutOfRoomTest.inodesHaveAReserveAsBytesDo` fails when only bytes are counted. In the first reproduction no node stops now.

## Cost

With the default reserve, 1,024 to 16,384 inodes stay unused. A user's quota is not seen in advance: its refusal is [waited out](171-a-candidate-on-a-full-disk-never-stood-again.md).
