# A deleted object stopped a salvage

> Bug, [replication](areas/replication.md).

**Found by** an outside test of [the salvage](2865-a-revival-salvages-a-damaged-copy.md). With two disks lost and damage beyond parity on the third, `revive` took an older copy, and 60 later objects were gone though the damaged copy could read them. Without earlier deletes, all were kept.

**Cause.** A lost extent was taken from the older copy only if both copies had the same head for its key. A deleted key has none, and one such extent refused the whole salvage.

**Options.** That both lack the head proves nothing, since the key may have been written in between. Equal tombstones would do, but only until they are collected.
Taking any value for an extent that no version names is unsafe: the older row could name a file that the newer copy does not count.

**Fix.** `ContentIdentity` looks in the damaged copy for the longest version that reads from the extent's chain, and that row must be the same in both. An object that was deleted after the older copy was made still refuses the salvage, like any other change.

**Test.** `LostContentTest.theBytesOfADeletedObjectAreIdentifiedByItsLongestVersion`, which fails if the head is named. The tester's script then kept 460 of 460 objects, with and without versioning.
