# `status` counted a shard without a leader

> Bug, [replication](areas/replication.md).

**Found by** reading, beside [5007](5007-revive-left-a-shard-waiting.md). It said that all shards can be read and written while the holders of one elected nobody, as when their logs have lost a saved entry or their replicas are damaged.

**Cause.** It asked only which nodes vote.

**Fix.** The roll call names the nodes that lack a leader or are behind, and `status` asks those in which groups. A holder that has had none for 5 s, which is when calls are refused, does not count for that group.

**Wrong guess.** At first only nodes that lack a leader were asked. Three real nodes, on which one shard could not be opened, showed that such a node is only behind.

**Test.** `AvailabilityTest.aShardWhoseHoldersVoteAndElectNobodyIsNotAvailable`.

**Cost.** One request to each such node for each `status`, and to every storage node while the map has no leader.
