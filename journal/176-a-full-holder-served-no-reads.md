# One full disk and one stopped node failed every read

> Bug, [replication](areas/replication.md).

## How it showed

One of three holders had 12 MiB free, and the status said `settled`. Another was stopped, as that allows, and every read then got 503.

## Cause

A leader sends no entries to a full voter while the others have room, and it counted the dead voter among those. So a new leader could never commit
its first entry. The status looked at neither disks nor files.

## Fix

A silent voter no longer counts as one with room. A node is `behind`, and its shards degraded, while its disk is full, a replica there is damaged or waits for room,
or it has lacked a file for over 3 s.

## Test

`OutOfRoomTest.aFullVoterIsSentWhatANewLeaderNeedsOnceTheGroupCannotDoWithoutIt` and `PoorReceiversTest.aClusterIsNotSettledWhileAHolderIsBehind` each fail without their fix.
Both first reproductions now pass.

## Cost

Such a shard refuses writes with 507. The full voter must still take what it has missed before a new leader can serve, on its 16 MiB of ballast. If
it has missed more than fits, or its ballast is gone, reads wait for room or for the third holder. The status has one more state, and is a roll call old.

## What stays open

[Entry 416](416-a-disk-without-a-free-byte-elected-no-leader-that-served.md) ends a part of that last wait, and describes the rest.

## What was tried against it

A second reader checked that a spared voter is never counted for an entry that it was not sent. Nothing was run.
