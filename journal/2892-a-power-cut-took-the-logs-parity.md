# A power cut took the parity of a lone node's log

> Bug, [replication](areas/replication.md).

**Found** by reading what [that parity](2522-a-lone-log-lost-its-later-writes.md) had left open.

**Cause.** It was not synced, and was overwritten in place. After a power cut, one flipped bit in the log cost a sole voter all later writes of that shard.

**Fix.** It is synced before the entry is answered. Two files take turns, since a cut during the write would otherwise take the parity of all earlier entries too.

The parity of tables is still not synced. A table that is as young as a lost page has its entries in the log, and the next start makes the parity again. That start warns of each torn file.

**Test.** `SameDamageEverywhereTest.soDoesOneThatFlipsThereAfterAPowerCut` keeps only the files that were synced, and tears the last.

**Cost.** A third sync for each commit of a sole voter, and a second file, `parity/from-N-b.xor`. In one pair of runs on a busy machine, a lone node took 524 puts of 2 KB a second from eight clients, against 876 before.
The two last syncs could overlap, which was not tried.
