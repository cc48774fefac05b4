# A full disk says why it refuses entries

> Bug, [replication](areas/replication.md).

[The fix for a leader among full disks](3712-a-leader-among-full-disks.md) was taken out, since its test failed in 11 of 20 runs. By reading, the guess in that entry was right.

**Cause.** A new leader forgets the levels that it heard with the votes. Its first entry is refused by one full follower, and then taken from the ballast by the other, which it now needs. A refusal carried no word of the disk.
So the leader took the first follower for roomy, let a write into its log, and sent that follower only entries, which it never heard as heartbeats.

**Fix.** The earlier fix is back. A follower now answers that it lacks room. And a full disk is spared entries that are committed already, even when the group has no room, so it hears who leads.

**Test.** `OutOfRoomTest.theOneVoterWithRoomTakesTheLeadAndSaysWhyItTakesNoWrites` now waits until the leader knows of both disks and both followers know the leader, and only then writes. A write that comes before that can still end in doubt, as when a disk fills at that moment.
It passed 20 times of 20, with four copies at once on two cores, and fails on the code before both fixes. The two halves of the new fix were not tried apart, and the runs with real nodes were not repeated.
