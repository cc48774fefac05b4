# A revival gave up too much for a little damage

> Bug, [replication](areas/replication.md).

**Found** by reading what the fix that made `revive` check its copies had left.

**Causes.** Any sound copy ranked above any damaged one, so one bad block could cost a month of writes. A copy whose manifest was bad was not offered at all, and neither was a running replica that had stopped at a command which it could not apply.

**Fix.** A copy that [its parity](2520-a-state-restores-its-own-pages.md) can restore counts as sound, and is restored as it is taken up. A stopped replica is offered too. Its revival gives up just the commands that need a damaged row, and the plan says so.

**What failed.** An outside test broke two parts of the first form. That stopped at the first such command, and so dropped 55 of 200 later puts that its plan had promised.
And beyond parity it preferred the damaged copy to any sound one that lacked over 100 entries, which gave up 95 old objects and left the shard one replica. That was undone, and is in commit 79047b0e.
**So that choice stays open.** It needs the damage to be weighed, or the lost values to be taken from the older copy.

The same test saw a survey stop its node, because a kept copy was collected while it was being opened. That copy now counts as gone. And parity no longer brings back a small table that a compaction has deleted.

Replaying the damaged copy's log onto the sound one would lose nothing, but a log reaches back only minutes, and the two are on different nodes. It was not built.

A dry run was suspected of opening states for writing. It [no longer does](2251-revive-took-a-damaged-shard-for-a-new-one.md).

**Tests.** `RetiredCopiesTest.theNewestCopyIsUsedIfItsParityMendsIt` and the one after it, which is expected to fail, and `LoneReplicaTest.aRevivalGivesUpOnlyTheSavedCommandThatNowMeetsDamage`.

**Cost.** A shard that is revived from a damaged copy gets no second replica until the damaged objects have been replaced or deleted, and none at all if a table is bad.
Even a dry run restores a set-aside copy that does not open.
