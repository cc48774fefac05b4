# A split parted a write from its record

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core. A call committed in one entry while a holder was down, since its key lay in its home's shard. The shard split, two disks were lost, and `revive` took the key's half from a new copy and the id's half from the old parent.
The resend succeeded, and its line was there twice.

**Cause.** A commit in one entry left no receipts, on the argument that it is lost or kept with its ending. That holds only until a split.

**Fix.** Only keys that have their home's very hash go without. If any other is written, the command leaves a receipt for each write, as a transaction would. An old command has no such field, and keeps its effect.

**Test.** `RevivedShardsTest.aCommitInOneEntryIsNotMadeAgainOnceASplitHasPartedItFromItsHome`, with a copy from before and from after the acceptance.

**Cost.** A receipt of 200 bytes for the calls with plain ids whose keys happen to be at home. Routed calls with one output pay nothing.
