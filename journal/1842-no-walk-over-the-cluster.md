# The breaker and placement no longer walk over the cluster

> Decision, [load](areas/load.md).

Found by reading. Five times a second, a busy node asked about every shard and its holders. For each long leg that met a queue, placement sorted all members by rack and shuffled them, and it ranked them all for each hot object every 5 s.

| The breaker could | Verdict |
|---|---|
| Look only at the shards of peers that are unwell | Exact. But finding those walks over the peers, and under churn their number grows with the cluster |
| Know only the shards that its calls have met | A small cluster's gateway would accept async calls for a dead shard that it had not used yet |
| **That, and 64 more in each tick, in turn** | Chosen. Up to 64 shards nothing changes. At 8,000 a round takes 25 s, and until then an async call for a dead shard may be accepted and wait for it |

Placement now draws a few nodes by their index, from a ring that is made once for each map. An object's deputies are the nodes that follow its hash there, where they were ranked by a lot for each pair. Two hot objects
whose hashes are near each other now share most of their deputies. Neither change was timed on a large cluster: `ShardCircuitBreakerTest` counts the looks.
