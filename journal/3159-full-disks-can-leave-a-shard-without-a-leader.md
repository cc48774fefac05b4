# Full disks can leave a shard without a leader

> Bug, [replication](areas/replication.md).

**Found by** an outside test of [the fix for full disks](3061-a-full-disk-stands-last.md). Another program kept two of three disks full, trying again every 0.2 s, and all nodes were up.
Reads worked, but 34 to 38 of 48 deletes stayed at 503, in 3 of 3 runs. With all three disks full, a pause of two nodes left reads at 503 too. Nothing was lost.

**Cause.** A full leader hands its lead to the node with room, that fails, and the full voters do not stand while all answer. Why the node with room does not win was not found.
The tester's guess is that a full voter cannot save its vote for it, since it draws on its ballast only to lead.

**Tried.** Letting a full voter stand after 2.6 s, or after 30 s, elects somebody. But it then hands over again every 3 s, which uses up its ballast in minutes and leaves shards unreadable even after the third node has restarted. That was worse.

**Left to try.** Saving such a vote from the ballast, and no hand-over while the majority is full.

[Entry 3931](3931-a-full-disk-says-why-it-refuses.md) has the fix.
