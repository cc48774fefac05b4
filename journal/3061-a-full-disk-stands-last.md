# Two full disks elected no leader

> Bug, [replication](areas/replication.md).

**Found by** an outside test, and left open in [entry 2969](2969-two-full-disks-elect-nobody.md).

**Cause.** A full replica stood only once a candidate with a shorter log had asked it. Neither of two full ones asked.

**Fix.** It also stands once it has wanted to for two election timeouts, in which a voter with room would have won. It used to draw on the last ballast for each request, which a node that is alone would now do for ever.
So it draws only when it has been given a vote.

On three real nodes, a program kept two disks full, the third node was killed, and 60 objects in 16 shards were read. The host was very busy.

| The program tries again every | Read before | Read now |
|---|---|---|
| 1 s | not run | 60 |
| 0.2 s | 0 | 60, for about 1 MiB of each last ballast |
| 0.02 s | not run | 21 to 57 |

**Left.** In the last row the program often takes the room between the draw and the write. The replica then closes, and each attempt to open it draws again, until the ballast is gone.
That happened to some replicas before the kill too, but more are now exposed to it, and they stay closed until there is room even if the third node returns. Only files that are allocated beforehand would end that race.

**Tests.** `OutOfRoomTest.andThoughBothOfItHaveNoFreeByte` failed without the fix. It passed by luck if the lead had moved, so it now fills all three disks and stops whichever node leads.
Its limit of 12 s, and the 6 s of the test of a write in doubt, were first raised to a minute. A review found that less strict, so they are back:
at a load average above 250, the slowest of 12 and of 30 runs took 4.5 s and 2.4 s.

**Cost.** A leader on a full disk where there was none.

## A regression, and its fix

A tester of this fix kept two disks full with all three nodes up. The full nodes kept winning leads and failing to hand them over, 301 times in 105 s, which used up their last ballast.
After a restart of the third node only 29 of 48 objects could be read, against 48 before the fix.

The first mend let a full disk stand after 2.6 s if a voter was silent, and otherwise after 30 s. The hand-overs then began again after those 30 s, 208 in all. Why the node with room does not take the lead
in that state was not found. So a full disk now stands only while a voter is silent (`TurnOfRoomyVoters`, with its test). The tester's script then counted 22 hand-overs and no more, and read 48 of 48 both without
the third node and after its return. If all three disks are full, all answer and none leads, they still wait for room.
