# A call in mid-commit succeeded without all its writes

> Bug, [invocations](areas/invocations.md).

**Found by** reading, after [2289](2289-a-record-said-succeeded-of-lost-writes.md).

| How it showed | Cause | Fix |
|---|---|---|
| A record said `succeeded`, and left out a key | Its staged row was lost, so applying it gave no version, and `Finish` passed over that | It ends as `writes_lost` |
| A call failed or ran again, though some of its keys were written | The shard of its deciding key had lost the decision, and barred the round | If that shard was ever revived, the other rows are dropped before the round is aborted. One that had been applied says so, and the round is finished |
| `invocations --failed` lacked a call | It had its versions before the revival, and ended after the audit's pass | A pass waits for the calls that are in mid-commit |
| A record called a write lost that was there. The new test found this | The shard had kept the staged row, and applied it again under a new number | The audit looks for the write's receipt, and lists the new version |
| `revive` listed no calls | Nobody could tell when the audits were done | Each home logs the end of its pass. `revive` waits up to 15 s for that, lists the calls, and says if more may follow |

**What has no fix.** A confirmed commit can still be left in part. The missing bytes were only on the two lost disks.

| Way to all or nothing | Why not |
|---|---|
| Take back the writes that are left | That destroys confirmed data, on which later writes build |
| Keep the whole commit in each of its shards, and redo it | A lost write may rest on a lost put or append of one key, which no other shard has heard of. So every write would need a third copy, which is a larger quorum |
| Confirm a commit only once all three holders of each shard have it | One stopped node would stop the writes |

**Tests.** `RevivedShardsTest`, `InvocationLedgerTest.anInvocationWhoseStagedRowARevivalHasLostDoesNotSucceed` and `LostWriteAuditTest.aCallThatEndsOnlyAfterThePassIsCheckedToo`.
`RevivedShardsTest.aRevivalLeavesAllOfACallsWritesOrNone` is expected to fail.

**Cost.** A round whose deciding key is in a shard that was once revived needs all its shards to answer before it can be aborted. `Applied.was_revived`, the command `audited_revivals` and the reply's `still_checking` are new.
