# Half-received states filled a disk for good

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the store found it. Three equal disks were two thirds full of small objects. One node was down for a few seconds while three of its shards were written, and was then sent their three states at once.
Its disk filled, and it took no entry of any shard from then on, even after every object had been deleted.

## Cause

A replica keeps its old state until the new one has arrived. Any number of transfers took pages until the disk was full, and a full disk refused the first page of the next transfer, which was all that discarded the last.
Nor did anything discard a transfer whose sender had died.

## Fix

A transfer that is about to fill the disk is dropped, and begins again only while no other is under way on that node. One that did not fit by itself waits 30 s. One that has had no page for 30 s is dropped too.

## Test

`OutOfRoomTest.statesThatDoNotFitTogetherGiveBackTheirRoomAndTakeTurns` was seen to fail when the transfer is not dropped. In the tester's case, the node had two of the states 6 s after its start, and the third after 36 s. That one had begun again before the first had freed its room, it seems, and so waited its 30 s.

## Cost

A state of more than one page needs 48 MiB to stay free, where it needed 16. A state that can never fit is sent in part again and again, and each try takes the disk below its reserve for a moment,
in which its shards refuse new data. That replica stays behind until the disk has room.
