# A revived home ran lost invocations again

> Bug, [replication](areas/replication.md).

**Found by** an outside check, and reproduced by an outside test. Twelve calls each appended to ten keys while a node slept. After a revival from that node they were resent, and two wrote twice.

**Cause.** A revived home took an id that it did not know for a new one, and an unfinished invocation for one that had not written.
[476](476-a-revived-home-runs-a-lost-invocation-again.md) tried two fixes and kept neither, because one case has none. But in that case every write of the first run is lost too, so nothing is there twice. It was a wrong reason to leave the others.

**Fix.** Each write of a round leaves a receipt in its key's shard, for as long as records are kept. A revived home has every shard fence its earlier rounds and list their receipts, and until then it accepts and ends nothing.
An invocation with receipts gets a record, `writes_lost`, that lists them. One whose decision the home still has, and all of whose writes are there, succeeds. `RevivalLedger` has the argument.

| Option | Verdict |
|---|---|
| Each shard refuses an id that it has seen | A second run may write other keys, as 476 found |
| Refuse every unknown id for a day, or until an operator says otherwise | The clients name every call, so that is the outage that `revive` is to end. Lifting it brings the bug back |
| Run again what was unfinished and has no receipt | Its rounds' numbers may have been used, by a coordinator that is still alive. It ends as `writes_lost` with no writes. A trigger then delivers its event again |
| Enter a lost delivery under its own id | That has its event's serial, which the revived shard gives out again. It is entered under the subscription, the object and the version |
| Sort receipts by time alone | Every revived home would read all of them. They are sorted by home within 16 batches of a life |

**Left.** A call of which nothing is left runs again if it is resent, and may then give another result: all disks are as if it had never been sent.
Receipts expire, so a home that is revived later than that finds none, and a test of that is expected to fail. To keep them, a shard would have to hear from every home before it drops a batch, and one dead home would fill all disks. That was not built. The writes of earlier releases have none.

**Tests.** `RevivedShardsTest` takes every set of four shards back from every entry of a commit to every earlier one, with a coordinator that dies and one that lives. `RevivalCampaignTest` has real nodes, and a trigger.
`InvocationLedgerTest.anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain` asked the home alone to tell two ids apart of which it knew nothing. It now gets the receipt, and must also refuse the id before that.

**Cost.** A write outside its home's one entry keeps a row of about 100 bytes beside the names of its key, its function and its invocation, for a day. That is so in clusters that are never revived too. No entry or message is added.
While any shard is down, a home that has just been revived answers 503 for every call that has not ended. A survey takes a command and a query at each shard for each revived home.
The rows `i` and `j`, the commands `fence_rounds`, `Restore` and `end_survey`, and the query `receipts` are new. Commands of V40 and earlier keep their effect.
