# A new member erased the counter that would catch its predecessor's image

> Bug, [replication](areas/replication.md).

**Found by** an outside test of [2500](2500-an-image-passed-for-a-power-cut.md). The founder's folder was emptied after the cluster had grown, and it joined again. When its first image was later put back, it served an old value.

**Cause.** The file outside the data folder had one line, for the present member.

**Fix.** It keeps a line for every member that the node has been. Counting any other member's line as proof of a copy would hold up an honest disk whose volume had once failed to mount.

**Test.** `RestoredImagesTest.theDataOfAnEarlierMemberHidesNothing`, which fails without the fix.

**Cost.** None.
