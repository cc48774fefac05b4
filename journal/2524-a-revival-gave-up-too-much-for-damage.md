# A revival gave up too much for a little damage

**Found** by reading what the fix that made `revive` check its copies had left.

**Causes.** Any sound copy ranked above any damaged one, so one bad block could cost a month of writes. A copy whose manifest was bad was not offered at all, and neither was a running replica that had stopped at a command which it could not apply.

**Fix.** A copy that [its parity](2520-a-state-restores-its-own-pages.md) can restore counts as sound, and is restored as it is taken up. Otherwise a sound copy is preferred only if it lacks at most 100 entries, about what one bad block hides.
What a damaged copy has lost gives errors, whereas what an old one lacks is absent or older. A stopped replica is offered, and carries on from before the entry that it cannot apply.

Replaying the damaged copy's log onto the sound one would lose nothing, but a log reaches back only minutes, and the two are on different nodes. It was not built.

A dry run was suspected of opening states for writing. It [no longer does](2251-revive-took-a-damaged-shard-for-a-new-one.md).

**Tests.** `RetiredCopiesTest.theNewestCopyIsUsedIfItsParityMendsIt` and the one after it, and `LoneReplicaTest.anOperatorCanCarryOnFromBeforeASavedCommandThatNowMeetsDamage`.

**Cost.** A shard that is revived from a damaged copy gets no second replica until the damaged objects have been replaced or deleted, and none at all if a table is bad. The plan names the end of such a copy's log, though the revival may stop short of it.
Even a dry run restores a set-aside copy that does not open.
