# A revival used a state that had lost a table

> Bug, [replication](areas/replication.md).

**Found** by an outside test of [the fix for lost tables](2890-a-lost-table-kept-its-state-closed.md), whose first form offered such a state to `revive`.
Two of three disks were lost, and the third lacked one shard's old table. After the revival every home refused calls, and `--empty` said that no group needed it.

**Cause.** That table spanned nearly all keys, so the shard could take no command, and revived homes wait for every shard's receipts. We had assumed that some rows are always better than none.

**Fix.** That part is undone. A state that has lost a table still lends and serves its rows, but counts as no copy for a revival, even while it runs. So the operator can empty its shard, as before.

**Test.** `BeyondParityTest.aStateThatHasLostATableIsNotOfferedToARevivalThoughItRuns`.

**Cost.** If it is the last copy of a shard that has lost its majority, a revival cannot save the rows of its other tables.
