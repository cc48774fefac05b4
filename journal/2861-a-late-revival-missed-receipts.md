# A late revival missed what calls had written

> Bug, [replication](areas/replication.md).

**Found** while [receipts](2550-a-revived-home-asks-every-shard.md) were built, and by an outside test for the calls of earlier releases. A record listed no writes though they were there, and a trigger acted again.

**Cause.** A revived home took "no receipt" for "no write". But receipts expire, and format V40 made none.

**A wrong guess.** 2550 says that keeping receipts for a dead home would fill all disks. It would not: a dead home begins no rounds, so its receipts never grow.

**Fix.** There are two ways to be late, and only the first can be made harmless.

- *The home was down for long.* Each tick names the shards that seem to have no majority, and their receipts are renewed.
- *The copy is old.* The home lived on, and its receipts rightly expired. So a shard now keeps one row for each series, with the last sequence number whose receipt it has dropped. A survey that needed such a receipt is told so.
  That also covers a tick that was wrong about who is silent.

Entries and events now say that they are from after V44. Where receipts are missing, or may never have been made, an unfinished call fails as `writes_lost` and says that it may have made writes that are not listed.
An event from before the revival fails in the same way without running, and only a retry that names `writes_lost` delivers it.

| Other option | Why not |
|---|---|
| Keep receipts for ever | 100 bytes and three names for every write that was ever made |
| Compare the copy's age with a receipt's life | It needs a clock, and would stop the events of a home that had lost nothing |
| Doubt every old version | A job that starts after the revival would fail on all its objects. So the survey names the subscriptions that existed |

**Left.** A call that an earlier release ran, and that the copy has never heard of, is just like a new one, since no disk has its id. It writes again if it is resent.
The only defence is to refuse every unknown id until `invocation.keep_records` after the upgrade, which is the outage that `revive` is to end. That was not built, and `InvocationLedgerTest.anInvocationThatLeftNoReceiptsDoesNotWriteAgain` is expected to fail.

**Tests.** In `RevivedShardsTest`, from `aCallThatItsHomeHasAsUnfinishedListsItsWritesHoweverLongTheHomeWasDown` on. The one that wants the writes listed after a revival from an old copy is expected to fail.

**Cost.** A receipt is 14 bytes longer, and an event 2. Dropping a receipt reads and writes one more row. A shard keeps a row `y` of about 60 bytes for each series that has written there.
After a revival from an old copy, or from one that has events of an earlier release, those events wait for a person even if none was acted on.
