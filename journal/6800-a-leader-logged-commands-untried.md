# A leader logged commands untried

> Bug, [replication](areas/replication.md).

**Found by** reading, in [3154](3154-a-put-named-bytes-that-had-rotted.md). A put that names repeated content by its hash was confirmed though those bytes had rotted on every holder, and could then not be read.

**Cause.** Only the leader's trial reads such a row, and a leader that had an entry to apply skipped the trial. Any other command that needed a row which all holders had lost then stopped the shard.

| Option | Why not |
|---|---|
| Try the command on the older state | It may take another path there, and never reach the row |
| Read the row before the command is queued | Every machine would have to name its rows, for one more read in each command |
| Wait for the entry inside the proposer | A second way to retry, beside the router's |

**Fix.** Such a leader refuses the batch, as one that knew of its damage already did, and routers send it again after 2 ms or more. So no command reaches a log untried.

**Wrong guess.** The known issue blamed a busy shard. A proposer has one entry under way and answers only once that is applied, so load alone never skipped a trial. A change of members did.

**Test.** `LoneReplicaTest.aLeaderThatHasAnEntryToApplyLogsNoSuchCommandEither`. It replaces a test that asked applying to look at the bytes, which would stop the replicas.

**Cost.** Nothing in a steady state. A command that arrives while a change of members is being committed waits for that, and for the router's pause of at most 0.1 s.
