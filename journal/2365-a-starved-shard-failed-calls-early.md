# A starved shard failed calls early, and rivals were blamed for slow shards

> Bug, [invocations](areas/invocations.md).

**Found by** running `CampaignTest` twice with its five nodes on two cores. 23 of 835 and 12 of 823 accepted calls failed with a majority. An outside check of histories had also seen `conflict` for calls whose shard had been silent for 30 s.

**Cause.** Nodes with 33% to 40% of a core called themselves starved, mostly for 1 to 20 s at a time. Home then kept back two slowest commits, and gave up on every call at 10 s.
Most of those had no attempt and no round, and need one commit to fail. And a failure blamed rivals whenever the call had once lost a key.

**Fix.** Such a call now waits until 18 s, and is run again if the shard recovers. A failure is `timed_out`, and says that a shard was slow, if a shard that it needs is starved or slow, or its home's log stood still for 5 s.

**What failed.** We took the verdict for a false alarm, and let a node with over 0.2 of a core be starved only if it lagged 450 ms. No node was then starved, and the cluster did worse, so that was undone.

| Two cores, two runs each | Failed, with a majority | Slowest outcome |
|---|---|---|
| Before | 23 of 835, 12 of 823 | 23.4 s in the first, and under 30 s in the second |
| With the stricter verdict, and [reserved turns](2363-slow-turns-were-spoilt.md) | 13 of 569, 14 of 555 | 36.7 s, 31.5 s |

**Tests.** `SlowShardsTest.andIsRunAgainIfItsNodesRecoverWithinFifteenSeconds` and `rivalsAreNotBlamedForTheTimeThatAShardTook`.

**Cost.** While a shard stays starved, such a call fails 8 s later.
