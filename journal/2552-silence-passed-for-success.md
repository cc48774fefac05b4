# A silent shard let a record pass for a success

> Bug, [invocations](areas/invocations.md).

**Found by** reading the gateway's check of a record. If a revived shard did not say within 2 s whether it had a write, the record was shown as it stood, which was `succeeded`.

**Cause.** No answer was taken for "not lost".

**Fix.** A look-up then gets 503, and a resend is told that the outcome is unknown. A record that has failed already is still shown, so that one silent shard does not stop the listing of failures.

**Test.** `LostWriteAuditTest.aSuccessIsNotShownWhileARevivedShardThatItWroteToIsSilent`.

**Cost.** Until they expire, records from before a revival need the revived shards that they wrote to.
