# A record said `succeeded` of writes that a revival had lost

> Bug, [replication](areas/replication.md).

**Found by** an outside check, and reproduced by an outside test. Twelve calls each appended to ten keys while a node slept. After a revival from that node, all twelve were left in part.
Resent, ten of them answered `succeeded`, and listed writes that no longer existed.

**Cause.** A home that was not revived knew nothing of the other shards' loss. Nor could anybody have told it: once a key was written again, nothing showed where its old versions had ended.

**Fix.** A key's first write after a revival notes the numbers that it jumps over, and later versions inherit the note. A write with one of those numbers is lost.
`LostWriteAudit` goes through each home's records after a revival, and a gateway checks a record before it shows it. Such a record becomes a failure, `writes_lost`, that lists the writes which are left.
It enters the index of failures, so `driftwood invocations --failed` lists these calls, and `revive` says so.

| Other option | Why not |
|---|---|
| Compare with the key's present version, and store nothing | A busy key is written again before the audit comes, and the record would go back to `succeeded` |
| Keep each write's log index in its record | It costs every record of every cluster |
| Have `revive` wait for the list | A day's records take far longer than a request may |

**Left.** The lost writes cannot come back. A call that was between its decision and its end at the revival still succeeds without the lost key in its list. A notice that was sent is not taken back, and a trigger does not run the call again.
A key that is deleted and forgotten before the audit comes has lost its note. A call whose own home was revived may be unknown, and runs again if it is resent: [476](476-a-revived-home-runs-a-lost-invocation-again.md) shows that this has no fix.

**Tests.** `LostVersionsTest` and `LostWriteAuditTest`.

**Cost.** This is the one case in which an outcome changes, and in which a new failure has writes. A key that spans a revival has about 15 bytes more. In a cluster that has been revived, a node reads the records of each home once when it first leads it.
`Version.skipped`, `Located.skipped` and the command `LostWrites` are new. Commands of V40 and earlier note nothing.
