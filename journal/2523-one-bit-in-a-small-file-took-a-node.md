# One flipped bit in a small file took a whole node

> Bug, [replication](areas/replication.md).

## How it showed

We flipped bits in the files of real nodes that belong to no replica. With one in `map`, a lone node stayed `joining` for good. One in `identity` made a node a new member, with all its replicas retired.
One in the newer slot of `ledger` made its disk an old copy.

## Cause

Each file had a checksum but no second copy. A damaged `ChecksummedFile` counted as absent, and a damaged slot of a `DoubleBufferedFile` as a torn write. So a witness could also forget its last record without knowing.

## Fix

Every `ChecksummedFile` has a spare. That is not synced, and may be out of date, so it is used only if the damaged file still has its checksum or its contents. The map takes any spare, since an old map costs only a redirect.
A file that is absent stays so, because removing the seal is how a member retires. A slot holds its value twice, in two pages of one write.

Reading the map from the node's replica of the map's group needs no new file. But that state may have nothing flushed, and its log is not applied until the disk has been cleared, which takes a map.

## Tests

`FlippedBitsInOwnFilesTest`, `ChecksummedFileTest`, and a case each in `IdentityTest`, `MapCacheTest` and `DoubleBufferedFileTest`. Three older cases now spoil both copies, or allow for the second.
`ReadErrorsOnEveryHolderTest` and its siblings give seeded errors of I/O for each kind of a replica's files. They found nothing.

## Cost

A round of witnesses writes two pages instead of one, with the same one sync. A value of over 16 KiB is still written once. There are new files, `NAME.spare`, which a start makes if they are missing.
