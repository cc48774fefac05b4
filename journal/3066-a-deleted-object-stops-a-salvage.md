# A deleted object stops a salvage (open)

**Found by** an outside test of [the salvage](2865-a-revival-salvages-a-damaged-copy.md). With two disks lost and damage beyond parity on the third, `revive` took an older copy, and 60 later objects were gone though the damaged copy could read them. Without earlier deletes, all were kept.

**Cause,** by reading. A lost extent is taken from the older copy only if both copies have the same head for its key. A deleted key has none, and one such extent refuses the whole salvage.

**A fix, not yet tried.** That both lack the head proves nothing, since the key may have been written in between. Equal tombstones would do, but only until they are collected. After that it takes the rows of the key's history, which a list of keys cannot name.
An extent that no version names needs no value at all.

**Test.** `LostContentTest.theBytesOfADeletedObjectCanStillBeIdentified` is expected to fail. It shows the cause, and not a whole revival.
