# Two full disks elect no leader

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the fix in [entry 2894](2894-room-to-settle-a-doubt.md).

**How it shows.** A program kept two of three disks full, and the third node died. All reads got 503 until there was room, although both had their last ballast, and reported that they were ready.

**Cause,** by reading. A full replica draws on that ballast to lead only once a candidate with a shorter log has asked for its vote. Neither asks the other, since neither has room to lead.

**A fix, not yet tried.** Draw on it after a while without any leader too.

**Test.** `OutOfRoomTest.andThoughBothOfItHaveNoFreeByte` is expected to fail.

It was mended in [entry 3061](3061-a-full-disk-stands-last.md).
