# A silent disk could still hold an upload, the collector and the map

> Bug, [replication](areas/replication.md).

**Found** by reading, as leads of an outside test of the disks and of [the fix for silent extra disks](2249-a-silent-disk-kept-its-callers.md).

**Cause.** Three calls to an extra disk ran on their callers' threads, so giving the disk up did not free those: the deletion of a detached file, a read of a draft, and repair's look at the free space.
And `MapCache` synced each map before it adopted it, so a stalled main disk froze the node's map, and with it every thread that offered or asked for one.

**Fix.** The three go through `DiskCalls`. Such a read fills a buffer of its own, since the caller's returns to a pool. `MapSaver` waits 5 s for the disk, and not at all while that has yet to finish an earlier map.
The calls on cached copies were suspected too, but each already has its own limit of 1 or 3 s.

**Tests.** `DiskSetTest.norDoesAnybodyTouchItForADraftOrForAFileThatIsBeingDeleted` and `MapCacheTest.aStalledDiskDoesNotKeepNewMapsOutAndGetsTheLastOfThem`.

**Cost.** One more copy of each chunk that is sent from a spool on an extra disk, which was not measured.
