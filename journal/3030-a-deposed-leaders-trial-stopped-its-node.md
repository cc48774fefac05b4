# A deposed leader's trial stopped its node

> Bug, [replication](areas/replication.md).

**Found by** a review of [entry 2891](2891-a-row-that-all-had-lost-stopped-the-shard.md), by reading. It was not seen on real nodes.

**How it showed.** A test applied an entry in the middle of a trial. The machine's rows disagreed, and the process exited with status 70.

**Cause.** A trial reads the latest rows, and assumed that no entry is applied meanwhile. But a leader can be deposed, and then applies its successor's. Any exception in a trial counted as a broken invariant.

**Fix.** A trial that fails after the state has moved proves nothing, and its commands are refused as not applied. One that passes has had no effect either way.
A snapshot for each trial would do too, but every entry would pay for it. A lock would let a slow trial hold up the applying thread.

**Test.** `ReplicaDatabaseTest.aTrialThatSeesHalfOfALaterEntryIsRefusedAndHarmsNothing`. **Cost.** None.
