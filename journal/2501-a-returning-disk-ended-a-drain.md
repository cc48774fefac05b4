# A disk that came back ended its node's drain

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the operator's tools. A draining node's further disk was unmounted, and had the last copies of some files. The drain rightly waited. A second after the disk was mounted again, it said
that the node could be stopped. With the node wiped, 9 of 60 objects were gone.

**Cause.** `DrainCheck` had passed over the disks in service, and stayed passed. Only the count of disks that were away ([2285](2285-a-disk-that-was-away-lost-its-files.md)) held the drain.

**Fix.** A pass is kept with its premises: the last revival, and the disks that were in service when it began. It lapses when any of them changes. The node's holdings read the pass once, where they read it and the disks at three moments.

**Test.** `LastFilesTest.theFilesOfADiskThatComesBackDuringADrainAreOfferedToo`, which fails without the fix.

**Cost.** A draining node offers its files again whenever a disk comes or goes.
