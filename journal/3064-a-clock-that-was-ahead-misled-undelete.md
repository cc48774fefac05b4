# A clock that was ahead misled `undelete`

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. One put went through a node that was an hour ahead. A later `undelete` hid that key, which nobody had touched since the time asked for, and exited with 0.

**Cause.** Only a clock that was behind was corrected. A key's dates never go back, so its later versions inherited the future date, and `undelete` took them for later than they were.

**Fix.** A writer whose clock is over 15 minutes ahead of most of those that it asks now uses their time, if a majority of them, and at least two, agree. That makes nothing expire early, since a shard's own clock must have counted the days too.
And `undelete` leaves an object alone, and names it, if the first version after that time has a date that has yet to come.

The first form needed only a majority's answers. A review showed that two wrong clocks of five, or a lone storage node's, then set a right one back.

**Left.** A clock that is ahead by less is believed, and so is one that has only one other to ask. Once its date has passed, `undelete` is off by that much for the keys that it wrote.
The flag `is_time_advanced` cannot show that: it does not say by how much, and rivals a millisecond apart set it too, so busy keys could never be put back. Keeping each writer's own time would take a new format, and was not built.

**Tests.** `VerifiedWallClockTest.norDoesItIfItIsTheWritersOwn` and `BackupTest.undeleteDoesNotGoByDatesThatHaveYetToCome` failed without the fix.
On real nodes with a clock ten minutes ahead, the two keys are named and left alone.

**Cost.** Where most clocks are far behind, a node with a right one now follows them.
