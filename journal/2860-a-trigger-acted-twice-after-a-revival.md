# A trigger acted twice after a revival

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the fixes to revivals, and left open in [2512](2512-a-job-acted-twice-after-a-revival.md). A third way was found by reading.

**Causes.**

1. The record that stands for a lost delivery expired like any other, though its event was still waiting.
2. Retrying all failures included those that had writes left.
3. Records aged while a survey waited for a silent shard. So one that it had rebuilt could expire before any client had been allowed to see it.

**Fix.** A lost delivery's record is entered again when it expires, until its subscription has nothing left in that shard. A retry passes over `writes_lost` unless it names that code. A home counts no periods until its survey has ended.

| Other option | Why not |
|---|---|
| Put the lost writes into the event itself | A job's event may not have been queued yet, and events cannot be found by object |
| Keep such records in rows that never expire | Most of their events were lost too, so nothing would ever remove them |
| Let only a retry of one object include `writes_lost` | [2861](2861-a-late-revival-missed-receipts.md) can list thousands |

**Tests.** In `RevivedShardsTest`: `anEventIsNotActedOnAgainHoweverLongItWaitsAfterTheRevival`, `retryingAllFailuresRepeatsNoWriteThatIsLeft` and `aRecordThatASurveyHasMadeOutlastsTheWaitForOtherShards`.

**Cost.** A subscription that always has an event in the shard keeps those records, which are at most as many as the revival lost. The retry has a new parameter. Commands of V44 and earlier keep their effect.
