# A campaign of revivals, and banned nodes that stayed voters

> Bug, [testing](areas/testing.md).

**The problem.** No campaign revived a shard, and the bugs that outside tests found there needed a node that outlived the revival, or a drain.

**The campaign.** `RevivalCampaignTest` has five storage nodes and a compute node. Calls and a trigger append to ten logs while one node is down, one is drained, and two lose their disks.
Every call is then resent. No log may have a line twice, and each record must list exactly the logs that have its line. The suite runs one seed, which takes 90 s on three cores.

**Banned voters.** [1615](1615-a-second-look-at-the-fixes.md) saw banned nodes stay voters for over a minute, and guessed that they stay until `cluster.lost_after`. They count as lost at once.
But a group keeps an absent voter while no other node can take its place, and a node that is draining cannot. Dropping that voter would gain nothing, since two of two are needed just as two of three were.
The campaign sets `cluster.lost_after` to an hour, and checks that a banned node is replaced as soon as a third can take replicas. Nothing was changed.

**Not covered.** Splits, large files, and a second revival.
