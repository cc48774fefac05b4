# An unreadable `NAME.counter` kept its node from starting

> Bug, [replication](areas/replication.md).

**Found** by reading [the change that added the file](2500-an-image-passed-for-a-power-cut.md).

**Cause.** A failure to write it was a warning, but a failure to read it ended the start. The file is outside the data folder, so a run as another user can leave it unreadable.

**Fix.** It counts as missing, with the same warning. Taking the disk for a copy instead would have a cluster of one need `trust` after every reboot.

**Test.** `OutsideCounterTest`.

**Cost.** While it cannot be read, an image of the data's file system is not caught by it.
