# A leader among full disks never became ready

> Bug, [replication](areas/replication.md).

**This was built as d260e3e2, and taken out again.** [The end of this entry](#why-it-was-taken-out) says why. [It is back now](3931-a-full-disk-says-why-it-refuses.md).

[Entry 3159](3159-full-disks-can-leave-a-shard-without-a-leader.md) left open why the one voter with room did not take the lead from two full ones.

**Cause.** It did win. A vote is saved in place and needs no room, so that entry's guess was wrong. But its first entry reached neither follower, since a full disk drew on its ballast only for a write in doubt.
A leader that has committed nothing says that it does not lead, so writes got 503. And full voters, which heard of no working leader, stood again and handed over again, which is why they had been told not to stand.

**Fix.** A full follower also takes a new leader's first entry, if the group needs it and it lacks no earlier write. The lead then stays. So full voters may stand again when all answer, after 15 s.

On three real nodes with 48 objects, a program filled disks every 0.2 s. One run of each, side by side.

| | Before | After |
|---|---|---|
| Two disks full: deletes | 31 got 503, and 17 got 507 | All got 507 |
| Hand-overs, and in the next 20 s | 18 and 0 | 15 and 0 |
| All three full, 28 s after a pause of two nodes: reads | 7 | 48 |
| The least that was left of a last ballast of 8,192 KiB | 7,254 | 7,662 |

**Tests.** `OutOfRoomTest.theOneVoterWithRoomTakesTheLeadAndSaysWhyItTakesNoWrites` and `TurnOfRoomyVotersTest.aFullDiskStandsAtLastThoughAllVotersAnswer` failed before.
A test of three full disks in one process passed without the fix, and was dropped.

**Cost.** About 24 KiB of each full follower's ballast for each election.

## Why it was taken out

On a busy machine the first of those tests failed in 11 of 20 runs. The voter with room won, let a client's write into its log, and stepped down 1.4 s later for want of heartbeats, so the write ended in doubt and the lead did not stay.
The former leader never learnt who led. My guess is that it refused the first entry, and that a refusal carries no word of its disk, so that the new leader took it for roomy. That was not traced. The limit stands again.
